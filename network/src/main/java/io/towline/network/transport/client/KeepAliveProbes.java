package io.towline.network.transport.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.util.concurrent.ScheduledFuture;
import org.jspecify.annotations.Nullable;

/**
 * Detects a half-open connection, by TCP keep-alive while a response is overdue. The peer's kernel
 * acknowledges a probe however slow its process is, and resets a connection that it does not have.
 *
 * <p>A response is overdue once it has taken a second longer than the previous one. So neither an
 * unused connection nor a series of long polls causes probes. All state belongs to the event loop.
 * See journal/decisions/platform/half-open-connections.md.
 */
final class KeepAliveProbes {
  private static final long MARGIN_NANOS = SECONDS.toNanos(1);
  private static final int MAX_IDLE_SECONDS = 8;

  /** The interval after a probe that is not acknowledged. */
  private static final int RETRY_INTERVAL_SECONDS = 1;

  /** The maximum of Linux, so that the request's timeout decides about an unreachable peer. */
  private static final int MAX_RETRY_COUNT = 127;

  private final EpollSocketChannel channel;
  private final int defaultIdleSeconds;
  private @Nullable ScheduledFuture<?> timer;
  private long timerDeadlineNanos;
  private long waitStartNanos;
  private long previousWaitNanos;
  private boolean isWaiting;
  private boolean isProbing;

  KeepAliveProbes(EpollSocketChannel channel) {
    this.channel = channel;
    EpollSocketChannelConfig config = channel.config();
    defaultIdleSeconds = config.getTcpKeepIdle();
    config.setTcpKeepIntvl(RETRY_INTERVAL_SECONDS).setTcpKeepCnt(MAX_RETRY_COUNT);
    channel
        .closeFuture()
        .addListener(_ -> {
          if (timer != null) {
            timer.cancel(false);
          }
        });
  }

  /** Starts the wait for the next response, unless one is in progress. */
  void startWait() {
    if (isWaiting || !channel.isOpen()) {
      return;
    }
    isWaiting = true;
    waitStartNanos = System.nanoTime();
    // A steady stream of requests re-arms the timer once per margin, not per request.
    if (timer == null || getOverdueNanos() - timerDeadlineNanos < 0) {
      startTimer(getOverdueNanos());
    }
  }

  /** Ends the wait with a response that was read at {@code nowNanos}. */
  void endWait(long nowNanos) {
    isWaiting = false;
    previousWaitNanos = Math.max(0, nowNanos - waitStartNanos);
    if (isProbing && channel.isOpen()) {
      isProbing = false;
      channel.config().setTcpKeepIdle(defaultIdleSeconds);
    }
  }

  private long getOverdueNanos() {
    return waitStartNanos + previousWaitNanos + MARGIN_NANOS;
  }

  private void startTimer(long deadlineNanos) {
    if (timer != null) {
      timer.cancel(false);
    }
    timerDeadlineNanos = deadlineNanos;
    timer =
        channel
            .eventLoop()
            .schedule(this::checkWait, deadlineNanos - System.nanoTime(), NANOSECONDS);
  }

  private void checkWait() {
    timer = null;
    if (!isWaiting || !channel.isOpen()) {
      return;
    }
    long nowNanos = System.nanoTime();
    if (getOverdueNanos() - nowNanos > 0) {
      startTimer(getOverdueNanos());
      return;
    }
    // The interval doubles with the wait, so the first long poll after traffic costs few probes.
    long waitNanos = nowNanos - waitStartNanos;
    isProbing = true;
    channel
        .config()
        .setTcpKeepIdle(Math.clamp(NANOSECONDS.toSeconds(waitNanos), 1, MAX_IDLE_SECONDS));
    startTimer(nowNanos + waitNanos);
  }
}
