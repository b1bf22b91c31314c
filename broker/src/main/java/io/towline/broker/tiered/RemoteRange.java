package io.towline.broker.tiered;

import io.towline.broker.partition.RemoteLogs;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * The batches between two positions of a remote segment.
 *
 * @param damageHandler drops {@code bytes} from the cache
 */
record RemoteRange(
    SegmentBytes bytes,
    BatchLocator.Located batches,
    AbortedTransactions aborted,
    Runnable damageHandler)
    implements RemoteLogs.Range {
  RemoteRange withAborted(AbortedTransactions newAborted) {
    return new RemoteRange(bytes, batches, newAborted, damageHandler);
  }

  @Override
  public boolean isEmpty() {
    return batches.startPosition() == batches.endPosition();
  }

  @Override
  public AbortedTransactions getAborted() {
    return aborted;
  }

  @Override
  public ByteBuffer copyBatches(
      int maxBytes, boolean minOneBatch, IntFunction<ByteBuffer> allocator) throws IOException {
    return bytes
        .readPinned(() -> copyPinned(maxBytes, minOneBatch, allocator))
        .orElse(Batches.NONE);
  }

  private ByteBuffer copyPinned(
      int maxBytes, boolean minOneBatch, IntFunction<ByteBuffer> allocator) throws IOException {
    int startPosition = batches.startPosition();
    int endPosition = startPosition;
    while (endPosition < batches.endPosition()) {
      int sizeBytes = Batches.getSize(bytes.slice(endPosition, RecordBatch.HEADER_BYTES), 0);
      boolean isFirst = endPosition == startPosition;
      if (endPosition - startPosition + sizeBytes > maxBytes && !(isFirst && minOneBatch)) {
        break;
      }
      if (!RecordBatch.wrap(bytes.slice(endPosition, sizeBytes)).isValid()) {
        if (!isFirst) {
          break;
        }
        damageHandler.run();
        throw BatchLocator.describeDamage(bytes.segment(), endPosition);
      }
      endPosition += sizeBytes;
    }
    ByteBuffer copy = allocator.apply(endPosition - startPosition);
    bytes.copyTo(copy, startPosition, endPosition - startPosition);
    return copy.flip();
  }
}
