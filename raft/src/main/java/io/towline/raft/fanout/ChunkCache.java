package io.towline.raft.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap chunks of the committed log before the {@link SharedWindow}. Observers that catch up
 * together follow the same chunk boundaries, so each chunk is read and verified about once, however
 * many they are. Thread-safe; no lock is held during a read of the log.
 */
final class ChunkCache {
  /** The size of the reads that fill the cache, and of an observer's default Fetch. */
  static final int CHUNK_BYTES = 1 << 20;

  /** Holds the default 20 MiB of log between two snapshots. */
  static final int CAPACITY_BYTES = 24 << 20;

  /** A shorter chunk would cost each later reader a round trip for few bytes. */
  private static final int MIN_CACHED_BYTES = CHUNK_BYTES / 8;

  private final IntFunction<ByteBuf> bufferFactory;

  @GuardedBy("this")
  private final TreeMap<Long, BatchBuffer> chunksByOffset = new TreeMap<>();

  @GuardedBy("this")
  private final ArrayDeque<BatchBuffer> chunksByAge = new ArrayDeque<>();

  @GuardedBy("this")
  private long sizeBytes;

  @GuardedBy("this")
  private boolean wasUsed;

  ChunkCache(IntFunction<ByteBuf> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /** Returns what {@link BatchBuffer#slice} does, or null if no chunk has {@code fromOffset}. */
  synchronized BatchBuffer.@Nullable Slice read(long fromOffset, long toOffset, int maxBytes) {
    wasUsed = true;
    Map.Entry<Long, BatchBuffer> entry = chunksByOffset.floorEntry(fromOffset);
    return entry != null && entry.getValue().contains(fromOffset)
        ? entry.getValue().slice(fromOffset, toOffset, maxBytes)
        : null;
  }

  /** Caches committed {@code batches} that begin with {@code fromOffset}, and slices them. */
  BatchBuffer.Slice addAndRead(ByteBuffer batches, long fromOffset, long toOffset, int maxBytes) {
    BatchBuffer chunk = BatchBuffer.copyOf(batches, bufferFactory);
    BatchBuffer.Slice slice = chunk.slice(fromOffset, toOffset, maxBytes);
    if (chunk.getSizeBytes() < MIN_CACHED_BYTES || !addChunk(chunk)) {
      chunk.release();
    }
    return slice;
  }

  /** Frees all chunks unless there was a read since the previous call. */
  synchronized void clearIfUnused() {
    if (!wasUsed) {
      clear();
    }
    wasUsed = false;
  }

  synchronized void clear() {
    evictAbove(0);
  }

  /** Returns false if another thread has added a chunk at that offset. */
  private synchronized boolean addChunk(BatchBuffer chunk) {
    if (chunksByOffset.putIfAbsent(chunk.getStartOffset(), chunk) != null) {
      return false;
    }
    chunksByAge.addLast(chunk);
    sizeBytes += chunk.getSizeBytes();
    evictAbove(CAPACITY_BYTES);
    return true;
  }

  @GuardedBy("this")
  private void evictAbove(long limitBytes) {
    while (sizeBytes > limitBytes) {
      BatchBuffer oldest = chunksByAge.removeFirst();
      chunksByOffset.remove(oldest.getStartOffset());
      sizeBytes -= oldest.getSizeBytes();
      oldest.release();
    }
  }
}
