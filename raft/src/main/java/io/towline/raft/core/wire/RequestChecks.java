package io.towline.raft.core.wire;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.RoleName;
import org.jspecify.annotations.Nullable;

/** The checks that several quorum APIs share. Each returns {@link ErrorCode#NONE} on success. */
public final class RequestChecks {
  /** A message may name any epoch up to this one, however far behind the receiver is. */
  private static final int MAX_UNCHECKED_EPOCH = 1 << 30;

  private static final int MAX_EPOCH_INCREASE = 10_000;

  private RequestChecks() {}

  public static boolean isOtherCluster(RaftConfig config, @Nullable String clusterId) {
    return clusterId != null && !clusterId.equals(config.clusterId());
  }

  /** Checks what gives a top-level error: the cluster id, then the topic and partition. */
  public static ErrorCode checkAddress(
      RaftConfig config, @Nullable String clusterId, boolean isMetadataPartition) {
    if (isOtherCluster(config, clusterId)) {
      return ErrorCode.INCONSISTENT_CLUSTER_ID;
    }
    return isMetadataPartition ? ErrorCode.NONE : ErrorCode.INVALID_REQUEST;
  }

  /** Checks a request that only the leader of {@code requestEpoch} can serve. */
  public static ErrorCode checkLeader(QuorumView view, int requestEpoch) {
    if (requestEpoch < view.epoch()) {
      return ErrorCode.FENCED_LEADER_EPOCH;
    }
    if (requestEpoch > view.epoch()) {
      return ErrorCode.UNKNOWN_LEADER_EPOCH;
    }
    return view.role() == RoleName.LEADER ? ErrorCode.NONE : ErrorCode.NOT_LEADER_OR_FOLLOWER;
  }

  /** Checks the epoch and id of a candidate or leader. */
  public static ErrorCode checkSender(int localEpoch, int requestEpoch, int senderId) {
    if (requestEpoch < localEpoch) {
      return ErrorCode.FENCED_LEADER_EPOCH;
    }
    return senderId < 0 || isEpochExcessive(localEpoch, requestEpoch)
        ? ErrorCode.INVALID_REQUEST
        : ErrorCode.NONE;
  }

  /** An adopted epoch is durable and spreads, so the largest one would prevent all elections. */
  public static boolean isEpochExcessive(int localEpoch, int epoch) {
    return epoch > MAX_UNCHECKED_EPOCH && epoch - localEpoch > MAX_EPOCH_INCREASE;
  }

  /** Checks that the request is meant for this node and this disk. */
  public static ErrorCode checkVoterKey(RaftConfig config, int voterId, Uuid directoryId) {
    return voterId < 0 || new ReplicaKey(voterId, directoryId).matches(config.localKey())
        ? ErrorCode.NONE
        : ErrorCode.INVALID_VOTER_KEY;
  }
}
