package io.towline.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.node.QuorumLink;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** A link on the test's thread, whose clock, leader and responses the test controls. */
public final class ScriptedLink implements QuorumLink {
  /** A request that was written to a connection. */
  public record Sent(Request<?> request, String clientId, CompletableFuture<Response> response) {}

  private record Timer(long dueMs, long sequence, Runnable task) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::sequence));
  private final List<Runnable> leaderListeners = new ArrayList<>();
  private final List<Sent> requests = new ArrayList<>();
  private QuorumLink.Leader leader = createLeader(1, 1);
  private Optional<ApiVersionsResponse> handshake = Optional.empty();
  private long nowMs;
  private long wallClockOffsetMs;
  private long timerCount;
  private int closeCount;

  /** Returns how many connections have been closed. */
  public int getCloseCount() {
    return closeCount;
  }

  public void shiftWallClock(long deltaMs) {
    wallClockOffsetMs += deltaMs;
  }

  /** Sets the peer's ApiVersions response on every connection. */
  public void setHandshake(ApiVersionsResponse response) {
    handshake = Optional.of(response);
  }

  public void electLeader(int nodeId, int epoch) {
    leader = createLeader(nodeId, epoch);
    leaderListeners.forEach(Runnable::run);
  }

  public void advanceTime(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!timers.isEmpty() && timers.element().dueMs() <= endMs) {
      Timer timer = timers.remove();
      nowMs = timer.dueMs();
      timer.task().run();
    }
    nowMs = endMs;
  }

  /** Advances the time, and returns the requests since the last call. */
  public List<Sent> takeRequests(long durationMs) {
    advanceTime(durationMs);
    List<Sent> taken = List.copyOf(requests);
    requests.clear();
    return taken;
  }

  /** Requires exactly one request within {@code durationMs}, answers it and returns it. */
  public <Q extends Request<R>, R extends Response> Q answerRequest(
      long durationMs, Class<Q> type, R response) {
    List<Sent> taken = takeRequests(durationMs);
    assertThat(taken).hasSize(1);
    taken.getFirst().response().complete(response);
    return type.cast(taken.getFirst().request());
  }

  @Override
  public Optional<QuorumLink.Leader> findLeader() {
    return Optional.of(leader);
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return nowMs + wallClockOffsetMs;
  }

  @Override
  public boolean hasLeaderContact() {
    return findLeader().isPresent();
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    leaderListeners.add(listener);
  }

  @Override
  public String getBrokerListenerName() {
    return "PLAINTEXT";
  }

  @Override
  public RequestSender connectToBroker(InetSocketAddress address, String clientId) {
    return connect(address, clientId);
  }

  @Override
  public RequestSender connect(InetSocketAddress address, String clientId) {
    return new RequestSender() {
      @Override
      @SuppressWarnings("unchecked") // A test answers a request with its response type.
      public <R extends Response> CompletableFuture<R> send(
          Request<R> request, VersionRange versions, int timeoutMs) {
        var response = new CompletableFuture<Response>();
        requests.add(new Sent(request, clientId, response));
        return (CompletableFuture<R>) response;
      }

      @Override
      public Optional<ApiVersionsResponse> findHandshake() {
        return handshake;
      }

      @Override
      public void close() {
        closeCount++;
      }
    };
  }

  @Override
  public boolean tryExecute(Runnable task) {
    schedule(task, 0);
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var timer = new Timer(nowMs + delayMs, timerCount++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  private static QuorumLink.Leader createLeader(int nodeId, int epoch) {
    return new QuorumLink.Leader(
        nodeId, epoch, InetSocketAddress.createUnresolved("controller-" + nodeId, 9093));
  }
}
