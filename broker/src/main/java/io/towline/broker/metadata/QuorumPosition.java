package io.towline.broker.metadata;

import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A leader's log at the time of a DescribeQuorum.
 *
 * @param endOffset the highest log end offset of any voter
 */
public record QuorumPosition(int epoch, long highWatermark, long endOffset) {
  /** Asks the active controller. The future never fails, and is empty after an error. */
  public static CompletableFuture<Optional<QuorumPosition>> queryLeader(
      ControllerChannel channel, int timeoutMs) {
    return sendQuery(channel, timeoutMs)
        .thenApply(QuorumPosition::readResponse)
        .exceptionally(_ -> Optional.empty());
  }

  static CompletableFuture<DescribeQuorumResponse> sendQuery(
      ControllerChannel channel, int timeoutMs) {
    return channel.send(QuorumRequests.DESCRIBE_QUORUM, QuorumPosition::needsRetry, timeoutMs);
  }

  static Optional<QuorumPosition> readResponse(DescribeQuorumResponse response) {
    return findPartition(response, ErrorCode.NONE)
        .map(partition ->
            new QuorumPosition(
                partition.leaderEpoch(),
                partition.highWatermark(),
                partition.currentVoters().stream()
                    .mapToLong(DescribeQuorumResponse.ReplicaState::logEndOffset)
                    .reduce(partition.highWatermark(), Math::max)));
  }

  /** A new leader has no high watermark until the first record of its epoch commits. */
  private static boolean needsRetry(DescribeQuorumResponse response) {
    return findPartition(response, ErrorCode.NOT_LEADER_OR_FOLLOWER).isPresent()
        || readResponse(response).filter(position -> position.highWatermark() < 0).isPresent();
  }

  private static Optional<DescribeQuorumResponse.Partition> findPartition(
      DescribeQuorumResponse response, ErrorCode error) {
    return response.topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(partition -> partition.errorCode() == error.code())
        .findFirst();
  }
}
