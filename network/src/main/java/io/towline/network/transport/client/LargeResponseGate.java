package io.towline.network.transport.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.towline.config.resource.MemoryPool;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Pauses one connection's input while the large responses that others are receiving fill its pool.
 * A single response may exceed it. All state belongs to the connection's event loop. See
 * journal/decisions/replication/large-batches.md.
 */
final class LargeResponseGate {
  private static final int RETRY_INTERVAL_MS = 10;

  private final ResponsePools pools;
  private final Channel channel;
  private final Runnable waitListener;
  private @Nullable MemoryPool reservedPool;
  private long reservedBytes;
  private @Nullable Future<?> retry;

  /** {@code waitListener} runs periodically while the input is paused. */
  LargeResponseGate(ResponsePools pools, Channel channel, Runnable waitListener) {
    this.pools = pools;
    this.channel = channel;
    this.waitListener = waitListener;
  }

  /** Call it after each read that leaves a frame of {@code frameBytes} incomplete. */
  void admitFrame(int frameBytes) {
    MemoryPool pool = pools.findPool(frameBytes);
    if (pool != null && reservedPool == null && retry == null) {
      reserveOrPause(pool, Math.min(frameBytes, pool.getLimitBytes()));
    }
  }

  /** Call it once the frame is handled, or the connection has failed. */
  void releaseFrame() {
    if (reservedPool != null) {
      reservedPool.release(reservedBytes);
      reservedPool = null;
    }
    if (retry != null) {
      retry.cancel(false);
      retry = null;
      channel.config().setAutoRead(true);
    }
  }

  private void reserveOrPause(MemoryPool pool, long sizeBytes) {
    boolean isAdmitted = pool.tryReserve(sizeBytes);
    if (isAdmitted) {
      reservedPool = pool;
      reservedBytes = sizeBytes;
      retry = null;
    } else {
      retry =
          channel
              .eventLoop()
              .schedule(() -> reserveOrPause(pool, sizeBytes), RETRY_INTERVAL_MS, MILLISECONDS);
      waitListener.run();
    }
    channel.config().setAutoRead(isAdmitted);
  }
}
