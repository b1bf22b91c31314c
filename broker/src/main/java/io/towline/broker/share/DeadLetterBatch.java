package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds one batch of dead letters in stock's format. It reads from the disk. */
final class DeadLetterBatch {
  private static final String HEADER_PREFIX = "__dlq.errors.";

  private final ShareKey key;
  private final PartitionReplica replica;
  private final boolean copiesRecords;
  private final long reservedBytes;
  private final int maxBytes;
  private final long timestamp;
  private final RecordBatchBuilder builder = new RecordBatchBuilder();

  /** The original of the latest letter, or the record after it. */
  private @Nullable RecordCursor cursor;

  private long previousOffset = Long.MAX_VALUE;
  private long largestLetterBytes;

  /** The batch stays within {@code reservedBytes}. A letter above {@code maxBytes} has no copy. */
  DeadLetterBatch(
      ShareKey key,
      PartitionReplica replica,
      boolean copiesRecords,
      long reservedBytes,
      int maxBytes,
      long timestamp) {
    this.key = key;
    this.replica = replica;
    this.copiesRecords = copiesRecords;
    this.reservedBytes = reservedBytes;
    this.maxBytes = maxBytes;
    this.timestamp = timestamp;
  }

  /**
   * Adds the first offsets of {@code letters}, and returns their count, which is 0 if the first
   * does not fit.
   */
  int addLetters(List<DeadLetter> letters) throws IOException {
    for (DeadLetter letter : letters) {
      for (long offset = letter.firstOffset(); offset <= letter.lastOffset(); offset++) {
        Map<String, String> headers = createHeaders(letter, offset);
        RecordCursor original = copiesRecords ? findOriginal(offset) : null;
        long letterBytes =
            (long) RecordBatchBuilder.MAX_RECORD_OVERHEAD_BYTES
                + RecordBatchBuilder.measureHeaders(headers);
        long copyBytes =
            original == null
                ? 0
                : (long) Math.max(0, original.keySize()) + Math.max(0, original.valueSize());
        if (RecordBatch.HEADER_BYTES + letterBytes + copyBytes > maxBytes) {
          original = null;
        } else {
          letterBytes += copyBytes;
        }
        largestLetterBytes = Math.max(largestLetterBytes, RecordBatch.HEADER_BYTES + letterBytes);
        if (Math.max(RecordBatch.HEADER_BYTES, builder.sizeBytes()) + letterBytes > reservedBytes) {
          return builder.recordCount();
        }
        if (original == null) {
          builder.append(timestamp, null, null, headers);
        } else {
          builder.append(timestamp, original.key(), original.value(), headers);
        }
      }
    }
    return builder.recordCount();
  }

  /** Returns the size of a batch that has only the largest letter that was added or did not fit. */
  long getLargestLetterBytes() {
    return largestLetterBytes;
  }

  ByteBuffer build() {
    return builder.build(0, -1);
  }

  private Map<String, String> createHeaders(DeadLetter letter, long offset) {
    var headers = new LinkedHashMap<String, String>();
    headers.put(HEADER_PREFIX + "topic", replica.getTopic());
    headers.put(HEADER_PREFIX + "partition", Integer.toString(key.partition()));
    headers.put(HEADER_PREFIX + "offset", Long.toString(offset));
    headers.put(HEADER_PREFIX + "group", key.groupId());
    headers.put(HEADER_PREFIX + "delivery.count", Short.toString(letter.deliveryCount()));
    if (letter.reason() != null) {
      headers.put(HEADER_PREFIX + "message", letter.reason());
    }
    return headers;
  }

  /** Returns a cursor at {@code offset}, or null if that record is deleted or unreadable. */
  private @Nullable RecordCursor findOriginal(long offset) throws IOException {
    try {
      if (offset < previousOffset || !advanceCursor(offset)) {
        PartitionLog log = replica.getLog();
        ByteBuffer bytes = log.read(offset, Long.MAX_VALUE, 1, true);
        replica.getReads().confirmRead(log, PartitionReplica.ANY_EPOCH);
        RecordCursor opened = bytes.hasRemaining() ? RecordBatch.wrap(bytes).openCursor() : null;
        cursor = opened != null && opened.next() ? opened : null;
      }
      previousOffset = offset;
      return advanceCursor(offset) && requireNonNull(cursor).offset() == offset ? cursor : null;
    } catch (MalformedInputException _) {
      cursor = null;
      return null;
    }
  }

  /** Returns whether the cursor's batch has a record at or above {@code offset}. */
  private boolean advanceCursor(long offset) {
    while (cursor != null && cursor.offset() < offset) {
      cursor = cursor.next() ? cursor : null;
    }
    return cursor != null;
  }
}
