package io.towline.network.transport.client;

import io.towline.config.resource.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * The pools that count the responses which a client is receiving.
 *
 * @param large counts those with a large batch, for all clients of the process
 * @param medium counts smaller ones for one client. It is separate, since a stalled peer keeps its
 *     reservations until a timeout, for which an in-sync replica must not wait.
 */
public record ResponsePools(MemoryPool large, @Nullable MemoryPool medium) {
  /** Above a default batch. */
  static final int MAX_SMALL_BYTES = 2 << 20;

  /** Above a follower's default response size. */
  static final int MAX_MEDIUM_BYTES = 12 << 20;

  public ResponsePools(MemoryPool large) {
    this(large, null);
  }

  ResponsePools withMediumPool() {
    return new ResponsePools(large, new MemoryPool(large.getLimitBytes() / 2));
  }

  /** Returns null if a response of {@code frameBytes} is not counted. */
  @Nullable MemoryPool findPool(int frameBytes) {
    if (frameBytes > MAX_MEDIUM_BYTES) {
      return large;
    }
    return frameBytes > MAX_SMALL_BYTES ? medium : null;
  }
}
