package io.towline.broker.tiered;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Reuses the arrays of evicted chunks. New ones would outlive the young generation, and cost a
 * marking cycle with its pauses for each few hundred MiB that consumers read. Thread-safe.
 */
final class ChunkPool {
  /** A response is copied within this time of its plan, or is empty if its chunk was reused. */
  private static final int MIN_IDLE_MS = 20;

  private final int chunkBytes;
  private final long maxChunkCount;

  @GuardedBy("this")
  private final Deque<Chunk> evicted = new ArrayDeque<>();

  ChunkPool(int chunkBytes, long capacityBytes) {
    this.chunkBytes = chunkBytes;
    maxChunkCount = capacityBytes / chunkBytes;
  }

  /** Returns the length of the array for a chunk of {@code sizeBytes}. */
  int getArrayLength(int sizeBytes) {
    return sizeBytes > chunkBytes / 2 ? chunkBytes : sizeBytes;
  }

  /**
   * Returns the allocator for one chunk of {@code sizeBytes}. It takes the array of the chunk that
   * the cache has just evicted for this one, or leaves an allocation to the store's thread.
   */
  synchronized Supplier<byte[]> reserveArray(int sizeBytes) {
    int length = getArrayLength(sizeBytes);
    if (length == chunkBytes && !evicted.isEmpty() && evicted.getFirst().tryRecycle(MIN_IDLE_MS)) {
      byte[] bytes = evicted.removeFirst().getBytes();
      return () -> bytes;
    }
    return () -> new byte[length];
  }

  synchronized void addEvicted(Chunk chunk) {
    if (chunk.getBytes().length == chunkBytes) {
      evicted.addLast(chunk);
      if (evicted.size() > maxChunkCount) {
        evicted.removeFirst();
      }
    }
  }
}
