package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.EncodedHeaders;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds one batch of dead letters in stock's format. It reads from the disk. */
final class DeadLetterBatch {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterBatch.class);
  private static final String HEADER_PREFIX = "__dlq.errors.";

  /** What a letter takes from its record. */
  private record Copy(
      @Nullable ByteBuffer key, @Nullable ByteBuffer value, EncodedHeaders headers) {
    static final Copy NONE = new Copy(null, null, EncodedHeaders.NONE);

    static Copy of(RecordCursor original) {
      // A record that was a dead letter before would have each of those headers twice.
      return new Copy(
          original.key(), original.value(), original.headers().removeHeaders(HEADER_PREFIX));
    }

    long measureLetter(Map<String, String> letterHeaders) {
      return (long) RecordBatchBuilder.MAX_RECORD_OVERHEAD_BYTES
          + RecordBatchBuilder.measureHeaders(headers, letterHeaders)
          + (key == null ? 0 : key.remaining())
          + (value == null ? 0 : value.remaining());
    }
  }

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
  private int oversizedCount;
  private long firstOversizedOffset;

  /**
   * The batch stays within {@code reservedBytes}. A letter above {@code maxBytes} omits its
   * record's headers, and then its key and value.
   */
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
        Copy copy = original == null ? Copy.NONE : Copy.of(original);
        boolean isOversized = RecordBatch.HEADER_BYTES + copy.measureLetter(headers) > maxBytes;
        if (isOversized) {
          var content = new Copy(copy.key, copy.value, EncodedHeaders.NONE);
          copy =
              RecordBatch.HEADER_BYTES + content.measureLetter(headers) > maxBytes
                  ? Copy.NONE
                  : content;
        }
        long letterBytes = copy.measureLetter(headers);
        largestLetterBytes = Math.max(largestLetterBytes, RecordBatch.HEADER_BYTES + letterBytes);
        if (Math.max(RecordBatch.HEADER_BYTES, builder.sizeBytes()) + letterBytes > reservedBytes) {
          return builder.recordCount();
        }
        builder.append(timestamp, copy.key, copy.value, copy.headers, headers);
        if (isOversized && original != null && oversizedCount++ == 0) {
          firstOversizedOffset = offset;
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
    if (oversizedCount > 0) {
      LOG.warn(
          "{} dead letters of {} from offset {} on exceed their topic's max.message.bytes={}. They lack their records' headers and, if still too large, keys and values.",
          oversizedCount,
          key,
          firstOversizedOffset,
          maxBytes);
    }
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
