package io.towline.simulator.cluster;

import io.towline.network.ConnectionException;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.core.io.OutboundRequest;
import io.towline.simulator.engine.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A {@link RequestSender} on one simulated connection, whose futures complete on an executor. */
final class SimulatedSender implements RequestSender {
  private final Connection connection;
  private final Executor executor;
  private final List<CompletableFuture<?>> unfinished = new ArrayList<>();

  SimulatedSender(Connection connection, Executor executor) {
    this.connection = connection;
    this.executor = executor;
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, VersionRange versions, int timeoutMs) {
    return sendUnlessCancelled(request, versions, timeoutMs, () -> false);
  }

  @Override
  public <R extends Response> CompletableFuture<R> sendUnlessCancelled(
      Request<R> request, VersionRange versions, int timeoutMs, BooleanSupplier isCancelled) {
    var result = new CompletableFuture<R>();
    unfinished.removeIf(CompletableFuture::isDone);
    unfinished.add(result);
    connection.sendUnlessCancelled(
        Messages.copyRequest(request),
        timeoutMs,
        isCancelled,
        response ->
            executor.execute(() -> result.complete(Messages.copyResponse(request, response))),
        failure -> fail(result, toException(failure)));
    return result;
  }

  @Override
  public void close() {
    List.copyOf(unfinished)
        .forEach(result ->
            fail(result, new ConnectionException(ConnectionException.Reason.CLOSED, "closed")));
  }

  private void fail(CompletableFuture<?> result, ConnectionException failure) {
    executor.execute(() -> result.completeExceptionally(failure));
  }

  private static ConnectionException toException(OutboundRequest.Failure failure) {
    return failure == OutboundRequest.Failure.REFUSED
        ? new ConnectionException(ConnectionException.Reason.REFUSED, failure.name()).toUnsent()
        : new ConnectionException(ConnectionException.Reason.RESET, failure.name());
  }
}
