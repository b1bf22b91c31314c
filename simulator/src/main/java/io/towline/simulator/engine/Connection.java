package io.towline.simulator.engine;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.raft.core.io.OutboundRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A client's TCP connection to one machine, reopened on demand. The server reads one request at a
 * time, and may still receive a request whose sender has timed out.
 */
public final class Connection {
  private final SimulatedNetwork network;
  private final SimulatedProcess client;
  private final Machine destination;
  private final Deque<Call> calls = new ArrayDeque<>();
  private @Nullable SimulatedProcess server;
  private boolean isTimerSet;
  @Nullable String clientId;
  private int closeCount;
  private long openTimeMs;
  private ToIntFunction<Request<?>> versionLimit = _ -> Short.MAX_VALUE;

  Connection(SimulatedNetwork network, SimulatedProcess client, Machine destination) {
    this.network = network;
    this.client = client;
    this.destination = destination;
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  /** Sets the client's highest version of each request. */
  public void setVersionLimit(ToIntFunction<Request<?>> versionLimit) {
    this.versionLimit = versionLimit;
  }

  /** Sends {@code request}. Exactly one callback runs in the client, if that is still alive. */
  public void send(
      Request<?> request,
      int timeoutMs,
      Consumer<Response> onResponse,
      Consumer<OutboundRequest.Failure> onFailure) {
    sendUnlessCancelled(request, timeoutMs, () -> false, onResponse, onFailure);
  }

  /** Like {@link #send}, but drops a request that is cancelled when the connection's setup ends. */
  public void sendUnlessCancelled(
      Request<?> request,
      int timeoutMs,
      BooleanSupplier isCancelled,
      Consumer<Response> onResponse,
      Consumer<OutboundRequest.Failure> onFailure) {
    long deadlineUs = getScheduler().getNowUs() + timeoutMs * Scheduler.MICROS_PER_MS;
    var call = new Call(this, request, deadlineUs, onResponse, onFailure);
    call.isCancelled = isCancelled;
    calls.add(call);
    if (calls.size() == 1) {
      transmitNext();
    } else if (request instanceof FetchRequest fetch && fetch.topics().isEmpty()) {
      // Only a follower's poll has a listener, and this request interrupts it.
      Call poll = calls.stream().skip(calls.size() - 2L).findFirst().orElseThrow();
      network.transmit(client.getMachine(), destination, null, poll::handleNextRequest);
    }
  }

  int getCloseCount() {
    return closeCount;
  }

  int getClientMachineId() {
    return client.getMachine().getId();
  }

  void sendResponse(Call call, Response response) {
    network.transmit(
        destination,
        client.getMachine(),
        response,
        () -> complete(call, () -> call.onResponse.accept(response)));
  }

  void resetByServer() {
    SimulatedProcess resetting = server;
    if (resetting != null) {
      resetting.getInboundConnections().remove(this);
      network.transmit(
          destination,
          client.getMachine(),
          null,
          () -> {
            if (resetting.equals(server)) {
              close(OutboundRequest.Failure.DISCONNECTED);
            }
          });
    }
  }

  private void transmitNext() {
    Call call = calls.peek();
    if (call != null && client.isAlive()) {
      SimulatedProcess connected = server;
      if (connected == null && network.rejectsConnection(client.getMachine(), destination)) {
        client.scheduleUs(Scheduler.MICROS_PER_MS, () -> refuseCall(call));
        return;
      }
      call.closeCount = closeCount;
      call.correlationId = client.nextCorrelationId++;
      call.openTimeMs = openTimeMs;
      network.transmit(
          client.getMachine(), destination, call.getRequest(), () -> receive(call, connected));
      startTimer(call);
    }
  }

  private void refuseCall(Call call) {
    if (call.equals(calls.peek())) {
      close(OutboundRequest.Failure.REFUSED);
    }
  }

  /** Handles the arrival of {@code call}; {@code connected} is null if it opens the connection. */
  private void receive(Call call, @Nullable SimulatedProcess connected) {
    boolean isCurrent = call.equals(calls.peek()) && client.isAlive();
    if (destination.isPoweredOff() || (connected == null && !isCurrent)) {
      return;
    }
    SimulatedProcess process = connected == null ? destination.findProcess() : connected;
    SimulatedProcess.Server handler = process == null ? null : process.findServer();
    if (process == null || handler == null || !process.isAlive()) {
      OutboundRequest.Failure failure =
          connected == null
              ? OutboundRequest.Failure.REFUSED
              : OutboundRequest.Failure.DISCONNECTED;
      replyFromKernel(call, () -> close(failure));
      return;
    }
    if (connected == null) {
      server = process;
      openTimeMs = getScheduler().getNowMs();
      call.openTimeMs = openTimeMs;
      process.getInboundConnections().add(this);
      // The setup and the first request are one message, so the whole delay counts as the setup's.
      if (call.isCancelled.getAsBoolean()) {
        replyFromKernel(call, () -> close(OutboundRequest.Failure.DISCONNECTED));
        return;
      }
    }
    call.version =
        (short)
            Math.min(
                handler.negotiateVersion(call.getRequest()),
                versionLimit.applyAsInt(call.getRequest()));
    if (call.version < 0) {
      Runnable fail = () -> call.onFailure.accept(OutboundRequest.Failure.UNSUPPORTED_VERSION);
      replyFromKernel(call, () -> complete(call, fail));
    } else {
      process.execute(() -> handler.handleRequest(call));
    }
  }

  private void replyFromKernel(Call call, Runnable action) {
    network.transmit(
        destination,
        client.getMachine(),
        null,
        () -> {
          if (call.equals(calls.peek())) {
            action.run();
          }
        });
  }

  private void complete(Call call, Runnable callback) {
    if (call.equals(calls.peek())) {
      calls.remove();
      transmitNext();
      client.execute(callback);
    }
  }

  private void close(OutboundRequest.Failure failure) {
    if (server != null) {
      server.getInboundConnections().remove(this);
      server = null;
    }
    closeCount++;
    List<Call> failed = List.copyOf(calls);
    calls.clear();
    failed.forEach(call -> client.execute(() -> call.onFailure.accept(failure)));
  }

  /** Keeps one timer for the connection, so that a completed call costs no event. */
  private void startTimer(Call call) {
    if (!isTimerSet) {
      isTimerSet = true;
      client.scheduleUs(call.deadlineUs - getScheduler().getNowUs(), this::handleTimer);
    }
  }

  private void handleTimer() {
    isTimerSet = false;
    Call call = calls.peek();
    if (call != null && call.deadlineUs <= getScheduler().getNowUs()) {
      close(OutboundRequest.Failure.UNREACHABLE);
    } else if (call != null) {
      startTimer(call);
    }
  }

  private Scheduler getScheduler() {
    return destination.getScheduler();
  }
}
