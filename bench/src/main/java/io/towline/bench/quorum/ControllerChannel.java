package io.towline.bench.quorum;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request at a time to the current leader and retries it until it has a final response.
 * Callers and callbacks run on the control loop; encoding and socket I/O run on a request loop.
 */
final class ControllerChannel {
  private static final int RETRY_BACKOFF_MS = 50;

  private final EventLoop controlLoop;
  private final EventLoop requestLoop;
  private final Quorum quorum;
  private final IntSupplier leaderIdSupplier;
  private final long timeoutMs;

  // Confined to the request loop.
  private @Nullable Connection connection;
  private int connectedVoterId = -1;

  ControllerChannel(Simulation simulation, IntSupplier leaderIdSupplier, long timeoutMs) {
    controlLoop = simulation.controlLoop;
    requestLoop = simulation.selectRequestLoop();
    quorum = simulation.quorum;
    this.leaderIdSupplier = leaderIdSupplier;
    this.timeoutMs = timeoutMs;
  }

  static boolean isRetriable(short errorCode) {
    return errorCode == Errors.NOT_CONTROLLER.code()
        || errorCode == Errors.REQUEST_TIMED_OUT.code();
  }

  /**
   * Calls {@code requestBuilder} once for each attempt. {@code responseHandler} returns true if the
   * response is final, and false to retry.
   */
  void send(Supplier<ApiMessage> requestBuilder, Predicate<ApiMessage> responseHandler) {
    Runnable retry =
        () -> controlLoop.schedule(RETRY_BACKOFF_MS, () -> send(requestBuilder, responseHandler));
    int leaderId = leaderIdSupplier.getAsInt();
    if (leaderId < 0) {
      retry.run();
      return;
    }
    ApiMessage request = requestBuilder.get();
    Consumer<ApiMessage> responseForwarder =
        response ->
            controlLoop.execute(() -> {
              if (!responseHandler.test(response)) {
                retry.run();
              }
            });
    Runnable failureForwarder = () -> controlLoop.execute(retry);
    requestLoop.execute(() ->
        getConnection(leaderId).send(request, timeoutMs, responseForwarder, failureForwarder));
  }

  private Connection getConnection(int voterId) {
    if (connection == null || voterId != connectedVoterId) {
      if (connection != null) {
        connection.close();
      }
      connection = quorum.createConnection(requestLoop, voterId);
      connectedVoterId = voterId;
    }
    return connection;
  }
}
