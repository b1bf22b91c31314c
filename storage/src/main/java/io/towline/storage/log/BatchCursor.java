package io.towline.storage.log;

import io.towline.storage.batch.Batches;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Iterates over the batches of a log in an offset range. */
public final class BatchCursor {
  private final Log log;
  private final long maxOffset;
  private long offset;
  private ByteBuffer batches = Batches.NONE;
  private int index;

  public BatchCursor(Log log, long offset, long maxOffset) {
    this.log = log;
    this.offset = offset;
    this.maxOffset = maxOffset;
  }

  /** Returns the next batch, or null after the last. Skips what is deleted in the meantime. */
  public @Nullable ByteBuffer next() throws IOException {
    while (index == batches.limit()) {
      offset = Math.max(offset, log.getStartOffset());
      batches = log.read(offset, maxOffset, Log.SCAN_BYTES, true);
      index = 0;
      if (!batches.hasRemaining() && offset >= log.getStartOffset()) {
        return null;
      }
    }
    ByteBuffer batch = batches.slice(index, Batches.getSize(batches, index));
    index += batch.remaining();
    offset = Batches.getEndOffset(batch, 0);
    return batch;
  }
}
