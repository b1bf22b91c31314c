package io.towline.network.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.towline.config.resource.MemoryPool;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pauses one connection's input while the large responses that others are receiving fill the pool.
 * A single response may exceed it. All state belongs to the connection's event loop. See
 * journal/decisions/replication/large-batches.md.
 */
final class LargeResponseGate {
  /** Above a default batch and a response of the metadata log, so that neither waits. */
  static final int MAX_UNCOUNTED_BYTES = 2 << 20;

  private static final int RETRY_INTERVAL_MS = 10;

  private final MemoryPool pool;
  private final Channel channel;
  private final Runnable waitListener;
  private long reservedBytes;
  private @Nullable Future<?> retry;

  /** {@code waitListener} runs periodically while the input is paused. */
  LargeResponseGate(MemoryPool pool, Channel channel, Runnable waitListener) {
    this.pool = pool;
    this.channel = channel;
    this.waitListener = waitListener;
  }

  /** Call it after each read that leaves a frame of {@code frameBytes} incomplete. */
  void admitFrame(int frameBytes) {
    if (frameBytes > MAX_UNCOUNTED_BYTES && reservedBytes == 0 && retry == null) {
      reserveOrPause(Math.min(frameBytes, pool.getLimitBytes()));
    }
  }

  /** Call it once the frame is handled, or the connection has failed. */
  void releaseFrame() {
    if (reservedBytes > 0) {
      pool.release(reservedBytes);
      reservedBytes = 0;
    }
    if (retry != null) {
      retry.cancel(false);
      retry = null;
      channel.config().setAutoRead(true);
    }
  }

  private void reserveOrPause(long sizeBytes) {
    boolean isAdmitted = pool.tryReserve(sizeBytes);
    if (isAdmitted) {
      reservedBytes = sizeBytes;
      retry = null;
    } else {
      retry =
          channel
              .eventLoop()
              .schedule(() -> reserveOrPause(sizeBytes), RETRY_INTERVAL_MS, MILLISECONDS);
      waitListener.run();
    }
    channel.config().setAutoRead(isAdmitted);
  }
}
