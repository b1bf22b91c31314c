package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.Throttle;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a response before its records are read.
 *
 * @param mustReport whether an incremental response lists the partition even without records
 * @param isUrgent whether it ends a long poll even without records
 * @param preferredReplicaId the follower from which the consumer is to read instead, or -1
 * @param remoteRange the records, if they are below the local start offset
 */
record ReadPlan(
    SessionEntry.Key key,
    @Nullable PartitionReplica replica,
    FetchRequest.Partition position,
    ReadBounds bounds,
    boolean mustReport,
    boolean isUrgent,
    @Nullable Throttle throttle,
    int preferredReplicaId,
    RemoteLogs.@Nullable Range remoteRange) {
  ReadPlan(
      SessionEntry.Key key,
      @Nullable PartitionReplica replica,
      FetchRequest.Partition position,
      ReadBounds bounds,
      boolean mustReport,
      boolean isUrgent,
      @Nullable Throttle throttle) {
    this(key, replica, position, bounds, mustReport, isUrgent, throttle, -1, null);
  }

  static ReadPlan ofRefusal(
      SessionEntry.Key key, FetchRequest.Partition position, ReadBounds refusal) {
    return new ReadPlan(key, null, position, refusal, true, true, null);
  }

  /**
   * Whether a follower is told to continue at the start offset. A consumer is not told that offset.
   */
  boolean restartsFollower() {
    return bounds.error() == ErrorCode.OFFSET_OUT_OF_RANGE && bounds.startOffset() > 0;
  }

  /** Returns this plan for a consumer's records in the remote store. */
  ReadPlan withRemoteRange(RemoteLogs.Range range, Throttle fetchThrottle) {
    return new ReadPlan(
        key, replica, position, bounds, mustReport, isUrgent, fetchThrottle, -1, range);
  }

  boolean isAwaitingStore() {
    return RemoteLogs.Range.EMPTY.equals(remoteRange);
  }

  boolean hasRecords() {
    return bounds.maxOffset() > position.fetchOffset()
        && !bounds.isRefusal()
        && preferredReplicaId < 0
        && (remoteRange == null || !remoteRange.isEmpty())
        && (throttle == null || throttle.getDelayMs() == 0);
  }

  /**
   * Returns the bytes that count toward {@code minBytes}, or {@code limit} if they are at least
   * that.
   */
  int estimateBytes(int limit) {
    if (limit <= RecordBatch.HEADER_BYTES) {
      return limit;
    }
    if (remoteRange != null) {
      return limit;
    }
    Records cached =
        requireNonNull(replica)
            .getLog()
            .readCached(
                position.fetchOffset(), bounds.maxOffset(), position.partitionMaxBytes(), true);
    // An uncached fetchOffset is far from the log end, so the poll ends immediately.
    if (cached == null) {
      return limit;
    }
    // A read that stops at partitionMaxBytes or at the end of a segment cannot grow.
    return endsBefore(cached, bounds.maxOffset())
        ? Math.max(cached.sizeBytes(), position.partitionMaxBytes())
        : cached.sizeBytes();
  }

  private static boolean endsBefore(Records records, long offset) {
    ByteBuffer lastBuffer = Batches.listBuffers(records).getLast().slice();
    return lastBuffer.hasRemaining()
        && RecordBatch.split(lastBuffer).getLast().endOffset() < offset;
  }
}
