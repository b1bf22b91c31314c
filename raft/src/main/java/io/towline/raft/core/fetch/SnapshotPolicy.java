package io.towline.raft.core.fetch;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.NodeEndpoint;
import io.towline.protocol.message.quorum.SnapshotId;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.wire.LeaderHint;
import io.towline.raft.core.wire.MetadataPartition;
import io.towline.raft.core.wire.RequestChecks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers FetchSnapshot requests as a pure function of a {@link QuorumView}, on any thread. */
public final class SnapshotPolicy {
  private static final SnapshotId NO_SNAPSHOT = new SnapshotId(0, 0);

  private final RaftConfig config;

  public SnapshotPolicy(RaftConfig config) {
    this.config = config;
  }

  /** Returns the only partition of a request for which {@link #findError} returned null. */
  public static FetchSnapshotRequest.Partition getPartition(FetchSnapshotRequest request) {
    return request.topics().getFirst().partitions().getFirst();
  }

  public static LogPosition getSnapshotId(FetchSnapshotRequest request) {
    SnapshotId id = getPartition(request).snapshotId();
    return new LogPosition(id.endOffset(), id.epoch());
  }

  /**
   * Returns the error response, or null if the requested bytes exist.
   *
   * @param acceptsFollower whether the sender also takes the snapshot of a follower
   */
  public @Nullable FetchSnapshotResponse findError(
      QuorumView view, FetchSnapshotRequest request, String listenerName, boolean acceptsFollower) {
    FetchSnapshotRequest.Partition partition =
        MetadataPartition.findOnly(request.topics(), FetchSnapshotRequest.Topic::partitions);
    if (partition == null || RequestChecks.isOtherCluster(config, request.clusterId())) {
      return rejectRequest(RequestChecks.checkAddress(config, request.clusterId(), false));
    }
    if (!MetadataPartition.matches(request.topics().getFirst().name(), partition.partition())) {
      return rejectPartition(view, request, listenerName, ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    }
    ErrorCode error = RequestChecks.checkLeader(view, partition.currentLeaderEpoch());
    if (error == ErrorCode.NONE
        || (error == ErrorCode.NOT_LEADER_OR_FOLLOWER
            && acceptsFollower
            && RelayPolicy.canServe(view))) {
      SnapshotFile snapshot = view.log().findSnapshot(getSnapshotId(request));
      if (snapshot == null) {
        error = ErrorCode.SNAPSHOT_NOT_FOUND;
      } else if (partition.position() < 0 || partition.position() >= snapshot.sizeBytes()) {
        error = ErrorCode.POSITION_OUT_OF_RANGE;
      } else {
        return null;
      }
    }
    return rejectPartition(view, request, listenerName, error);
  }

  /**
   * Returns the response to a request for which {@link #findError} returned null in {@code view}.
   *
   * @param chunk empty if the snapshot has been deleted since
   */
  public FetchSnapshotResponse buildResponse(
      QuorumView view, FetchSnapshotRequest request, String listenerName, Records chunk) {
    SnapshotFile snapshot = view.log().findSnapshot(getSnapshotId(request));
    if (snapshot == null || (chunk.sizeBytes() == 0 && request.maxBytes() > 0)) {
      return rejectPartition(view, request, listenerName, ErrorCode.SNAPSHOT_NOT_FOUND);
    }
    FetchSnapshotRequest.Partition partition = getPartition(request);
    return assembleResponse(
        request,
        LeaderHint.listLeaderEndpoint(view, listenerName),
        new FetchSnapshotResponse.Partition(
            MetadataPartition.INDEX,
            ErrorCode.NONE.code(),
            partition.snapshotId(),
            snapshot.sizeBytes(),
            partition.position(),
            chunk,
            new FetchSnapshotResponse.CurrentLeader(view.leaderId(), view.epoch())));
  }

  private FetchSnapshotResponse rejectPartition(
      QuorumView view, FetchSnapshotRequest request, String listenerName, ErrorCode error) {
    // Stock fails to serialize every partition-level error.
    if (config.isStrict()) {
      return rejectRequest(ErrorCode.UNKNOWN_SERVER_ERROR);
    }
    boolean hasLeader = error != ErrorCode.UNKNOWN_TOPIC_OR_PARTITION;
    // 3.9 and 4.0 halt on POSITION_OUT_OF_RANGE unless it carries the requested id.
    SnapshotId id =
        error == ErrorCode.POSITION_OUT_OF_RANGE ? getPartition(request).snapshotId() : NO_SNAPSHOT;
    return assembleResponse(
        request,
        hasLeader ? LeaderHint.listLeaderEndpoint(view, listenerName) : List.of(),
        new FetchSnapshotResponse.Partition(
            getPartition(request).partition(),
            error.code(),
            id,
            0,
            0,
            Records.EMPTY,
            hasLeader
                ? new FetchSnapshotResponse.CurrentLeader(view.leaderId(), view.epoch())
                : new FetchSnapshotResponse.CurrentLeader(0, 0)));
  }

  private static FetchSnapshotResponse rejectRequest(ErrorCode error) {
    return new FetchSnapshotResponse(0, error.code(), List.of(), List.of());
  }

  private static FetchSnapshotResponse assembleResponse(
      FetchSnapshotRequest request,
      List<NodeEndpoint> endpoints,
      FetchSnapshotResponse.Partition partition) {
    var topic =
        new FetchSnapshotResponse.Topic(request.topics().getFirst().name(), List.of(partition));
    return new FetchSnapshotResponse(0, ErrorCode.NONE.code(), List.of(topic), endpoints);
  }
}
