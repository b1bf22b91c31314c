package io.towline.broker.lifecycle;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.node.LeadershipLease;
import io.towline.node.QuorumLink;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.HandoverApproval;
import io.towline.protocol.extension.HeartbeatPhase;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a registered broker's lease, from the thread of its {@link QuorumLink}. A heartbeat goes
 * out each interval, and at once when something that it reports has changed.
 */
public final class Heartbeats implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);

  /** The interval while the broker waits to be unfenced or released, or after a failure. */
  private static final int TRANSITION_INTERVAL_MS = 20;

  /** Bounds the rate of heartbeats that metadata changes trigger. */
  private static final int MIN_INTERVAL_MS = 2;

  /** After this many intervals without an answer, a shutdown stops waiting for the controller. */
  private static final int MAX_UNANSWERED_INTERVALS = 3;

  /** The period at which a stopping broker counts its ISRs, which scans its partitions. */
  private static final int PROGRESS_INTERVAL_MS = 1_000;

  /** What the broker asks the controller for. */
  public enum Goal {
    FENCED,
    UNFENCED,
    SHUT_DOWN
  }

  /** The values that a heartbeat reports. Implementations are thread-safe and do not block. */
  public interface Report {
    /** The offset of the last applied metadata record, or -1. */
    long getMetadataOffset();

    List<Uuid> getOfflineDirectoryIds();

    FullDirectories getFullDirectories();

    default HandoverApproval getHandoverApproval() {
      return HandoverApproval.NONE;
    }

    /** Null while the set is unknown or the cluster cannot store it. */
    @Nullable List<Uuid> findCordonedDirectoryIds();
  }

  private final int brokerId;
  private final long brokerEpoch;
  private final int intervalMs;
  private final ControllerChannel channel;
  private final Report report;
  private final LeadershipLease lease;
  private final QuorumLink link;
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private volatile Goal goal = Goal.FENCED;
  private volatile boolean isStopped;
  private volatile List<Uuid> backlogTopicIds = List.of();

  // The fields below belong to the link's thread.
  private Runnable cancelTimer = () -> {};
  private boolean isInFlight;
  private boolean isTriggered;
  private long lastResultMs;
  private long lastAnswerMs;
  private boolean isFenced = true;
  private ErrorCode lastError = ErrorCode.NONE;

  public Heartbeats(
      Config config,
      long brokerEpoch,
      QuorumLink link,
      ControllerChannel channel,
      Report report,
      LeadershipLease lease) {
    this.lease = lease;
    this.link = link;
    this.brokerEpoch = brokerEpoch;
    this.channel = channel;
    this.report = report;
    brokerId = config.get(NodeSettings.NODE_ID);
    intervalMs = config.get(LifecycleSettings.HEARTBEAT_INTERVAL_MS);
    lastAnswerMs = link.getNowMs();
    lastResultMs = lastAnswerMs - MIN_INTERVAL_MS;
    lease.invalidate();
  }

  public void setGoal(Goal next) {
    goal = next;
    triggerHeartbeat();
  }

  /** Sends the next heartbeat without waiting for the interval. */
  public void triggerHeartbeat() {
    link.tryExecute(() -> {
      isTriggered = true;
      if (!isInFlight) {
        scheduleHeartbeat(0);
      }
    });
  }

  /**
   * Asks for a controlled shutdown. The result is whether the controller released the broker before
   * it stopped responding, or {@code timeoutMs} elapsed without progress.
   *
   * @param topicIds the topics with an {@code acks=1} backlog. They follow the {@code
   *     offlineLogDirs}, where a controller ignores ids that the broker has not registered
   * @param isrCount counts the ISRs that contain this broker. Each new minimum is progress
   */
  public CompletableFuture<Boolean> requestRelease(
      List<Uuid> topicIds, int timeoutMs, IntSupplier isrCount) {
    backlogTopicIds = topicIds;
    setGoal(Goal.SHUT_DOWN);
    long startMs = link.getNowMs();
    link.tryExecute(() -> {
      checkControllerSilence(startMs);
      checkProgress(isrCount, Integer.MAX_VALUE, startMs, timeoutMs);
    });
    return release;
  }

  @Override
  public void close() {
    isStopped = true;
  }

  private void checkControllerSilence(long startMs) {
    long silenceMs = link.getNowMs() - Math.max(startMs, lastAnswerMs);
    if (silenceMs > (long) MAX_UNANSWERED_INTERVALS * intervalMs) {
      release.complete(false);
    } else if (!release.isDone()) {
      link.schedule(() -> checkControllerSilence(startMs), TRANSITION_INTERVAL_MS);
    }
  }

  private void checkProgress(
      IntSupplier isrCount, int minCount, long lastProgressMs, int timeoutMs) {
    int count = Math.min(minCount, isrCount.getAsInt());
    long progressMs = count < minCount ? link.getNowMs() : lastProgressMs;
    long remainingMs = progressMs + timeoutMs - link.getNowMs();
    if (remainingMs < 0) {
      release.complete(false);
    } else if (!release.isDone()) {
      link.schedule(
          () -> checkProgress(isrCount, count, progressMs, timeoutMs),
          Math.clamp(remainingMs + 1, TRANSITION_INTERVAL_MS, PROGRESS_INTERVAL_MS));
    }
  }

  /** Sends the next heartbeat {@code delayMs} after the last one's result. */
  private void scheduleHeartbeat(int delayMs) {
    cancelTimer.run();
    long dueMs = lastResultMs + Math.max(MIN_INTERVAL_MS, delayMs);
    cancelTimer = link.schedule(this::sendHeartbeat, Math.max(0, dueMs - link.getNowMs()));
  }

  private void sendHeartbeat() {
    if (isStopped) {
      return;
    }
    isInFlight = true;
    isTriggered = false;
    Goal requested = goal;
    var request =
        new BrokerHeartbeatRequest(
            brokerId,
            brokerEpoch,
            report.getMetadataOffset(),
            requested == Goal.FENCED,
            requested == Goal.SHUT_DOWN,
            report
                .getFullDirectories()
                .appendTo(
                    lease.appendExemption(
                        lease.appendCondition(
                            Stream.concat(
                                    report
                                        .getHandoverApproval()
                                        .appendTo(report.getOfflineDirectoryIds())
                                        .stream(),
                                    backlogTopicIds.stream())
                                .toList()),
                        link.getNowMs())),
            report.findCordonedDirectoryIds());
    long sentMs = link.getNowMs();
    Futures.handleResult(
        channel.send(request, ControllerResponse::isNotController, intervalMs),
        (response, failure) -> {
          isInFlight = false;
          lastResultMs = link.getNowMs();
          if (failure != null && !isStopped) {
            LOG.warn("{}", failure.getMessage());
          }
          int delayMs =
              response == null
                  ? TRANSITION_INTERVAL_MS
                  : handleResponse(response, requested, sentMs);
          scheduleHeartbeat(isTriggered ? 0 : delayMs);
        });
  }

  /** Returns the delay until the next heartbeat. */
  private int handleResponse(BrokerHeartbeatResponse response, Goal requested, long sentMs) {
    ErrorCode error = ErrorCode.forCode(response.errorCode());
    if (error != ErrorCode.NONE && error != lastError) {
      LOG.warn(
          "The controller refused the heartbeat of epoch {}: {}{}",
          brokerEpoch,
          error,
          error == ErrorCode.STALE_BROKER_EPOCH
              ? ". The registration was removed or replaced; restart this broker"
              : "");
    }
    lastError = error;
    if (error != ErrorCode.NONE) {
      return intervalMs / 2;
    }
    lastAnswerMs = lastResultMs;
    if (response.isFenced() != isFenced) {
      isFenced = response.isFenced();
      LOG.info(
          "The controller has {} broker {} (requested: {})",
          isFenced ? "fenced" : "unfenced",
          brokerId,
          requested);
    }
    if (response.shouldShutDown() && requested == Goal.SHUT_DOWN) {
      // A heartbeat after the release would start a new lease, and delay the next registration.
      isStopped = true;
      release.complete(true);
    }
    boolean isInTransition =
        requested == Goal.SHUT_DOWN || (requested == Goal.UNFENCED && isFenced);
    HeartbeatPhase phase = HeartbeatPhase.decode(response);
    int delayMs = lease.applyResponse(phase.response(), sentMs, intervalMs);
    if (requested == Goal.FENCED && isFenced) {
      // No lease needs renewal, and the starting brokers of a zone would fill the leader's link.
      return intervalMs;
    }
    if (phase.delayMs() > 0) {
      delayMs = Math.min(delayMs, phase.delayMs());
    }
    return isInTransition ? Math.min(delayMs, TRANSITION_INTERVAL_MS) : delayMs;
  }
}
