package io.towline.storage.remote;

import io.towline.protocol.Uuid;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metadata of one upload.
 *
 * @param endOffset the offset after the last record
 * @param brokerId the broker that made the latest change, at {@code eventTimeMs}
 * @param customMetadata what the store returned from the upload; its bytes never change
 */
public record RemoteSegment(
    Id id,
    long baseOffset,
    long endOffset,
    long maxTimestamp,
    int sizeBytes,
    EpochCache epochs,
    boolean hasAborts,
    State state,
    int brokerId,
    long eventTimeMs,
    @Nullable ByteBuffer customMetadata) {
  /** Unique for each upload, so that no two brokers write the same object. */
  public record Id(String topic, Uuid topicId, int partition, Uuid segmentId) {}

  public enum State {
    COPY_STARTED(0),
    COPY_FINISHED(1),
    DELETE_STARTED(2),
    DELETE_FINISHED(3);

    private final byte code;

    State(int code) {
      this.code = (byte) code;
    }

    /** Returns the value in stock's records. */
    public byte getCode() {
      return code;
    }

    /** Stock ignores any other transition, and every reader must reach the same state. */
    public boolean allowsTransition(State next) {
      return next == this
          || switch (next) {
            case COPY_STARTED -> false;
            case COPY_FINISHED -> this == COPY_STARTED;
            case DELETE_STARTED -> this != DELETE_FINISHED;
            case DELETE_FINISHED -> this == DELETE_STARTED;
          };
    }
  }

  public RemoteSegment withState(
      State next, int newBrokerId, long timeMs, @Nullable ByteBuffer newCustomMetadata) {
    return new RemoteSegment(
        id,
        baseOffset,
        endOffset,
        maxTimestamp,
        sizeBytes,
        epochs,
        hasAborts,
        next,
        newBrokerId,
        timeMs,
        newCustomMetadata);
  }

  /**
   * Returns the end of the records from {@code offset} on that this segment shares with a log that
   * has {@code history}. That is {@code offset} if it has another record there, or none.
   */
  public long findSharedEnd(long offset, EpochCache history) {
    if (offset < baseOffset || offset >= endOffset) {
      return offset;
    }
    return LongStream.concat(
            LongStream.of(offset),
            Stream.concat(epochs.entries().stream(), history.entries().stream())
                .mapToLong(EpochCache.Entry::startOffset))
        .filter(start ->
            start >= offset
                && start < endOffset
                && epochs.getEpochAt(start) != history.getEpochAt(start))
        .min()
        .orElse(endOffset);
  }

  @Override
  public String toString() {
    return "remote segment %s of %s-%d with offsets %d to %d"
        .formatted(id.segmentId, id.topic, id.partition, baseOffset, endOffset);
  }
}
