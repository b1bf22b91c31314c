package io.towline.network.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.towline.network.ConnectionException;
import io.towline.network.ConnectionException.Reason;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a connection to one destination, and enforces the deadlines of its requests. */
final class NettySender implements RequestSender {
  private static final int MAX_OUTSTANDING_CALLS = 4096;

  /** A timer this late shows a local pause, after which the socket is read before any timeout. */
  private static final long PAUSE_THRESHOLD_NANOS = MILLISECONDS.toNanos(100);

  private static final long PAUSE_GRACE_NANOS = MILLISECONDS.toNanos(20);

  private final NettyClient client;
  private final String host;
  private final int port;
  private final EventLoop eventLoop;
  private final Consumer<ConnectionException> disconnectListener;
  private @Nullable ClientConnection connection;
  private @Nullable ScheduledFuture<?> timer;
  private @Nullable ApiVersionsResponse handshake;
  private long timerDeadlineNanos;
  private boolean isClosed;
  private int firstAddressIndex;

  NettySender(
      NettyClient client,
      String host,
      int port,
      EventLoop eventLoop,
      Consumer<ConnectionException> disconnectListener) {
    this.client = client;
    this.host = host;
    this.port = port;
    this.eventLoop = eventLoop;
    this.disconnectListener = disconnectListener;
  }

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, VersionRange versions, int timeoutMs) {
    return sendUnlessCancelled(request, versions, timeoutMs, () -> false);
  }

  @Override
  public <R extends Response> CompletableFuture<R> sendUnlessCancelled(
      Request<R> request, VersionRange versions, int timeoutMs, BooleanSupplier isCancelled) {
    var call = new Call<>(request, versions, timeoutMs, isCancelled);
    if (eventLoop.inEventLoop()) {
      submit(call);
    } else if (!Futures.tryExecute(eventLoop, () -> submit(call))) {
      call.fail(createClosedFailure());
    }
    return call.getFuture();
  }

  @Override
  public void sendBatch(Runnable sends) {
    if (connection == null) {
      sends.run();
    } else {
      connection.writeBatch(sends);
    }
  }

  @Override
  public boolean isReceivingResponse(int maxAgeMs) {
    return connection != null && connection.isReceivingResponse(MILLISECONDS.toNanos(maxAgeMs));
  }

  @Override
  public Optional<ApiVersionsResponse> findHandshake() {
    return Optional.ofNullable(handshake);
  }

  @Override
  public void close() {
    if (!eventLoop.inEventLoop()) {
      Futures.tryExecute(eventLoop, this::close);
      return;
    }
    isClosed = true;
    if (timer != null) {
      timer.cancel(false);
    }
    if (connection != null) {
      connection.fail(createClosedFailure());
    }
  }

  private void submit(Call<?> call) {
    if (isClosed) {
      call.fail(createClosedFailure());
      return;
    }
    if (connection != null && connection.getOutstandingCount() >= MAX_OUTSTANDING_CALLS) {
      call.fail(
          new ConnectionException(
              Reason.CLOSED,
              "%d requests to %s:%d are outstanding".formatted(MAX_OUTSTANDING_CALLS, host, port)));
      return;
    }
    // One timer serves all calls: a steady stream re-arms it once per timeout, not per request.
    if (timer == null || call.deadlineNanos() - timerDeadlineNanos < 0) {
      startTimer(call.deadlineNanos());
    }
    if (connection == null) {
      var created =
          new ClientConnection(
              client, host, port, eventLoop, response -> handshake = response, this::handleFailure);
      connection = created;
      created.submit(call);
      // A loopback connection can fail at once, which must not happen inside the caller's send.
      Futures.tryExecute(eventLoop, () -> created.open(firstAddressIndex));
    } else {
      connection.submit(call);
    }
  }

  private void handleFailure(ConnectionException failure) {
    // A host can accept connections and serve none, so the next one starts at another address.
    // An address that completed the setup is tried again, since the others may be unreachable.
    if (failure.getReason() != Reason.REFUSED && connection != null && !connection.hasBeenReady()) {
      firstAddressIndex++;
    }
    connection = null;
    if (!isClosed) {
      disconnectListener.accept(failure);
    }
  }

  private void startTimer(long deadlineNanos) {
    if (timer != null) {
      timer.cancel(false);
    }
    timerDeadlineNanos = deadlineNanos;
    timer =
        eventLoop.schedule(
            this::checkDeadlines, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void checkDeadlines() {
    timer = null;
    Call<?> call = connection == null ? null : connection.findEarliestDeadline();
    if (connection == null || call == null) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (call.deadlineNanos() - nowNanos > 0) {
      startTimer(call.deadlineNanos());
    } else if (nowNanos - timerDeadlineNanos > PAUSE_THRESHOLD_NANOS
        && timerDeadlineNanos - call.deadlineNanos() <= 0) {
      startTimer(nowNanos + PAUSE_GRACE_NANOS);
    } else {
      ClientConnection current = connection;
      current.expireCall(
          call,
          new ConnectionException(
              Reason.TIMED_OUT, "%s to %s:%d timed out".formatted(call.api(), host, port)));
      Call<?> next = current.findEarliestDeadline();
      if (next != null) {
        startTimer(next.deadlineNanos());
      }
    }
  }

  private ConnectionException createClosedFailure() {
    return new ConnectionException(
        Reason.CLOSED, "The sender to %s:%d is closed".formatted(host, port));
  }
}
