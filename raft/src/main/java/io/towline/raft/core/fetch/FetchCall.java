package io.towline.raft.core.fetch;

import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Fetch request that the quorum reads.
 *
 * @param position the sender's log end
 * @param highWatermark the sender's; meaningful from {@link #HIGH_WATERMARK_VERSION}
 * @param committedVoters the end of the sender's; null in a static quorum, and from stock or 0.2.0
 */
public record FetchCall(
    short version,
    String listenerName,
    @Nullable String clusterId,
    boolean isMetadataPartition,
    ReplicaKey replicaKey,
    int epoch,
    LogPosition position,
    long highWatermark,
    int maxBytes,
    int maxWaitMs,
    @Nullable CommittedVoters committedVoters,
    FetchKind kind) {
  public static final short HIGH_WATERMARK_VERSION = 18;

  private static final FetchRequest.Partition NO_PARTITION =
      new FetchRequest.Partition(-1, -1, -1, -1, -1, 0, Uuid.ZERO, -1);

  public static FetchCall parse(FetchRequest request, short version, String listenerName) {
    FetchRequest.Partition partition =
        Objects.requireNonNullElse(
            MetadataPartition.findOnly(request.topics(), FetchRequest.Topic::partitions),
            NO_PARTITION);
    return new FetchCall(
        version,
        listenerName,
        request.clusterId(),
        partition.partition() == MetadataPartition.INDEX
            && request.topics().getFirst().topicId().equals(Uuid.METADATA_TOPIC_ID),
        new ReplicaKey(request.getSenderId(), partition.replicaDirectoryId()),
        partition.currentLeaderEpoch(),
        new LogPosition(partition.fetchOffset(), partition.lastFetchedEpoch()),
        partition.highWatermark(),
        request.maxBytes(),
        request.maxWaitMs(),
        QuorumRequests.readCommittedVoters(request),
        FetchKind.read(request));
  }

  public long fetchOffset() {
    return position.endOffset();
  }

  boolean isWellFormed() {
    return maxWaitMs >= 0
        && position.endOffset() >= 0
        && position.epoch() >= 0
        && position.epoch() <= epoch;
  }

  /** Returns whether this is the request with which a voter asks for a peer's epoch. */
  public boolean isProbe() {
    return replicaKey.nodeId() < 0 && epoch == 0 && maxWaitMs == 0;
  }

  /** Returns whether this is the request with which a voter measures its round trip. */
  boolean isHealthProbe() {
    return replicaKey.nodeId() >= 0 && epoch == 0 && maxWaitMs == 0;
  }

  /** Returns whether the sender states that it knows a high watermark. Earlier versions cannot. */
  boolean reportsHighWatermark() {
    return version >= HIGH_WATERMARK_VERSION && highWatermark >= 0;
  }

  /** Returns whether the sender states that it knows no high watermark. Earlier versions cannot. */
  boolean reportsNoHighWatermark() {
    return version >= HIGH_WATERMARK_VERSION && highWatermark < 0;
  }
}
