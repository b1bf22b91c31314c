package io.towline.raft.core.recovery;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.wire.MetadataPartition;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a leader's DescribeQuorum response that recovery reads. */
record QuorumDescription(DescribeQuorumResponse.Partition partition) {
  /** Returns null unless a leader sent {@code response}. */
  static @Nullable QuorumDescription read(DescribeQuorumResponse response) {
    DescribeQuorumResponse.Partition partition =
        MetadataPartition.findOnly(response.topics(), DescribeQuorumResponse.Topic::partitions);
    return partition == null || partition.errorCode() != ErrorCode.NONE.code()
        ? null
        : new QuorumDescription(partition);
  }

  int epoch() {
    return partition.leaderEpoch();
  }

  int leaderId() {
    return partition.leaderId();
  }

  /** Returns the offset that the voter {@code key} has acknowledged, or -1. */
  long findEndOffset(ReplicaKey key) {
    return partition.currentVoters().stream()
        .filter(state -> new ReplicaKey(state.replicaId(), state.replicaDirectoryId()).matches(key))
        .mapToLong(DescribeQuorumResponse.ReplicaState::logEndOffset)
        .max()
        .orElse(-1);
  }

  /** Returns the leader's log end, or -1. A leader that has removed itself is an observer. */
  long findLeaderEndOffset() {
    return Stream.concat(partition.currentVoters().stream(), partition.observers().stream())
        .filter(state -> state.replicaId() == leaderId())
        .mapToLong(DescribeQuorumResponse.ReplicaState::logEndOffset)
        .max()
        .orElse(-1);
  }
}
