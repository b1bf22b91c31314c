package io.towline.server.status;

import io.towline.controller.suspicion.Suspicion;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows about the cluster at one instant.
 *
 * @param status on a node that does not lead, every lag and every suspicion is unknown
 * @param load unknown on a node that does not lead
 */
public record ClusterObservation(QuorumObservation quorum, ClusterStatus status, ClusterLoad load) {
  /** Blocks on a leader, and throws if its Raft thread is stuck. */
  public static ClusterObservation observeCluster(
      NodeComponents node,
      PartitionHealth health,
      LoadMonitor monitor,
      IntFunction<@Nullable String> handovers) {
    QuorumObservation quorum = QuorumObservation.observeQuorum(node);
    Map<Integer, Suspicion> suspicions =
        node.controller() == null ? Map.of() : node.controller().getStatus().suspicions();
    return new ClusterObservation(
        quorum,
        ClusterStatus.create(
            quorum.description().orElseGet(() -> describeWithoutProgress(quorum)),
            node.publisher().getImage(),
            health,
            brokerId -> suspicions.containsKey(brokerId) ? suspicions.get(brokerId).reason() : null,
            handovers),
        quorum.description().isPresent() ? monitor.readClusterLoad() : ClusterLoad.UNKNOWN);
  }

  /** Returns nothing unless this node leads. */
  public Optional<LeaderFindings> createFindings() {
    return quorum.description().map(_ -> LeaderFindings.create(status, load));
  }

  private static DescribeQuorumResponse.Partition describeWithoutProgress(
      QuorumObservation quorum) {
    return new DescribeQuorumResponseBuilder.Partition()
        .setLeaderId(quorum.getLeaderId())
        .setLeaderEpoch(quorum.status().epoch())
        .setHighWatermark(quorum.status().highWatermark())
        .setCurrentVoters(
            quorum.status().voters().keySet().stream()
                .map(id -> new DescribeQuorumResponse.ReplicaState(id, Uuid.ZERO, -1, -1, -1))
                .toList())
        .build();
  }
}
