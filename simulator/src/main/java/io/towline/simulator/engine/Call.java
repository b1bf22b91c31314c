package io.towline.simulator.engine;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.core.io.OutboundRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request in transit, and the means to answer it. */
public final class Call {
  private final Connection connection;
  private final Request<?> request;
  final long deadlineUs;
  final Consumer<Response> onResponse;
  final Consumer<OutboundRequest.Failure> onFailure;
  short version;
  int closeCount;
  int correlationId;
  long openTimeMs;
  BooleanSupplier isCancelled = () -> false;
  private boolean isAnswered;
  private final CompletableFuture<Void> nextRequest = new CompletableFuture<>();

  Call(
      Connection connection,
      Request<?> request,
      long deadlineUs,
      Consumer<Response> onResponse,
      Consumer<OutboundRequest.Failure> onFailure) {
    this.connection = connection;
    this.request = request;
    this.deadlineUs = deadlineUs;
    this.onResponse = onResponse;
    this.onFailure = onFailure;
  }

  public Request<?> getRequest() {
    return request;
  }

  public @Nullable String getClientId() {
    return connection.clientId;
  }

  public short getVersion() {
    return version;
  }

  /** Returns the position of this call among all calls of its sender. */
  public int getCorrelationId() {
    return correlationId;
  }

  /** Returns when the server accepted the socket of this call. */
  public long getOpenTimeMs() {
    return openTimeMs;
  }

  /** Runs {@code listener} if another request arrives before this one is answered. */
  public void setNextRequestListener(Runnable listener) {
    var _ = nextRequest.thenRun(listener);
  }

  void handleNextRequest() {
    if (!isAnswered) {
      nextRequest.complete(null);
    }
  }

  public int getSenderId() {
    return connection.getClientMachineId();
  }

  /** Returns an object that is equal for the calls that were sent without a reconnection. */
  public Object getSocket() {
    return List.of(connection, closeCount);
  }

  /** Resets the socket of this call, unless its sender has closed that. */
  public void resetConnection() {
    if (connection.getCloseCount() == closeCount) {
      connection.resetByServer();
    }
  }

  public void sendResponse(Response response) {
    if (isAnswered) {
      throw new IllegalStateException("Second response to " + request);
    }
    isAnswered = true;
    connection.sendResponse(this, response);
  }
}
