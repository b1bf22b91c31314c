package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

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
  /** The steps of each attempt, in order. */
  interface Call {
    /** Runs on the control loop. */
    void beginAttempt();

    /** Runs on the request loop. */
    ApiMessage buildRequest();

    /** Runs on the request loop. */
    void parseResponse(ApiMessage response);

    /** Runs on the control loop. Returns true if the response is final, and false to retry. */
    boolean completeAttempt(long responseNanos);
  }

  /** A call whose two functions both run on the control loop. */
  static final class ControlLoopCall implements Call {
    private final Supplier<ApiMessage> requestBuilder;
    private final Predicate<ApiMessage> responseHandler;
    private @Nullable ApiMessage request;
    private @Nullable ApiMessage response;

    ControlLoopCall(Supplier<ApiMessage> requestBuilder, Predicate<ApiMessage> responseHandler) {
      this.requestBuilder = requestBuilder;
      this.responseHandler = responseHandler;
    }

    @Override
    public void beginAttempt() {
      request = requestBuilder.get();
    }

    @Override
    public ApiMessage buildRequest() {
      return requireNonNull(request);
    }

    @Override
    public void parseResponse(ApiMessage received) {
      response = received;
    }

    @Override
    public boolean completeAttempt(long responseNanos) {
      return responseHandler.test(requireNonNull(response));
    }
  }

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
    send(new ControlLoopCall(requestBuilder, responseHandler), () -> {});
  }

  /** Repeats {@code call} until its response is final, and then runs {@code completionListener}. */
  void send(Call call, Runnable completionListener) {
    Runnable retry =
        () -> controlLoop.schedule(RETRY_BACKOFF_MS, () -> send(call, completionListener));
    int leaderId = leaderIdSupplier.getAsInt();
    if (leaderId < 0) {
      retry.run();
      return;
    }
    call.beginAttempt();
    Consumer<ApiMessage> responseForwarder =
        response -> {
          long responseNanos = System.nanoTime();
          call.parseResponse(response);
          controlLoop.execute(
              () -> (call.completeAttempt(responseNanos) ? completionListener : retry).run());
        };
    Runnable failureForwarder = () -> controlLoop.execute(retry);
    requestLoop.execute(() ->
        getConnection(leaderId)
            .send(call.buildRequest(), timeoutMs, responseForwarder, failureForwarder));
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
