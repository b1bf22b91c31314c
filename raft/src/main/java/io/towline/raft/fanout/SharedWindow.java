package io.towline.raft.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.buffer.ByteBuf;
import io.towline.raft.core.model.LogTail;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap copy of the latest committed batches, for the replies to live observers that cannot
 * come from the segment's file. Thread-safe.
 *
 * <p>The first reader of a batch copies it in, so followers and the Raft thread pay nothing.
 * Committed bytes never change. When the buffer is full a new one takes over, and the old one is
 * freed after its last write to a socket.
 */
final class SharedWindow {
  private static final int CAPACITY_BYTES = 8 << 20;

  /** A new buffer repeats this much of the old one, for observers that are slightly behind. */
  private static final int OVERLAP_BYTES = 2 << 20;

  private final IntFunction<ByteBuf> bufferFactory;

  @GuardedBy("this")
  private @Nullable BatchBuffer buffer;

  SharedWindow(IntFunction<ByteBuf> bufferFactory) {
    this.bufferFactory = bufferFactory;
  }

  /**
   * Returns the batches from {@code fromOffset}, which {@code tail} contains, up to the committed
   * {@code toOffset}: at least one, and more while they fit {@code maxBytes}. Returns null if they
   * are older than the window.
   */
  synchronized BatchBuffer.@Nullable Slice read(
      LogTail tail, long fromOffset, long toOffset, int maxBytes) {
    if (buffer == null || hasGap(tail, buffer.getEndOffset(), fromOffset)) {
      clear();
      buffer = createBuffer(ByteBuffer.allocate(0), tail.read(fromOffset, toOffset, 0));
    }
    // Copying further ahead could push out what the other observers have yet to read.
    while (buffer.getEndOffset() < toOffset
        && tail.getSizeBytes(fromOffset, buffer.getEndOffset()) <= maxBytes) {
      ByteBuffer batch = tail.read(buffer.getEndOffset(), toOffset, 0);
      if (batch.remaining() <= buffer.getFreeBytes()) {
        buffer.append(batch);
      } else {
        BatchBuffer previous = buffer;
        buffer = createBuffer(previous.getLastBatches(OVERLAP_BYTES), batch);
        previous.release();
      }
    }
    return buffer.contains(fromOffset) ? buffer.slice(fromOffset, toOffset, maxBytes) : null;
  }

  /** Frees the buffer once no reply uses it. A later read allocates another. */
  synchronized void clear() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
  }

  private static boolean hasGap(LogTail tail, long endOffset, long fromOffset) {
    return endOffset < fromOffset
        && (!tail.contains(endOffset) || tail.getSizeBytes(endOffset, fromOffset) > OVERLAP_BYTES);
  }

  private BatchBuffer createBuffer(ByteBuffer overlap, ByteBuffer batch) {
    var created =
        new BatchBuffer(
            bufferFactory.apply(Math.max(CAPACITY_BYTES, OVERLAP_BYTES + batch.remaining())));
    created.append(overlap);
    created.append(batch);
    return created;
  }
}
