package io.towline.simulator.cluster;

import io.towline.metadata.Topic;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.simulator.quorum.QuorumNode;
import java.util.List;
import java.util.stream.IntStream;

/** Moves a topic's leaderships along its replica lists, as an operator's election does. */
final class LeaderRotation {
  private static final byte PREFERRED_ELECTION = 0;

  private LeaderRotation() {}

  /** Assigns {@code topic}'s replicas rotated by {@code distance}, and elects the first of each. */
  static void rotateLeaders(SimulatedCluster cluster, Topic topic, int distance) {
    QuorumNode controller = cluster.getQuorum().findLeader();
    if (controller == null) {
      return;
    }
    int[] indexes = IntStream.range(0, topic.partitionCount()).toArray();
    List<AlterPartitionReassignmentsRequest.Partition> targets =
        IntStream.of(indexes)
            .mapToObj(index ->
                new AlterPartitionReassignmentsRequest.Partition(
                    index, rotateIds(topic.requirePartition(index).replicas(), distance)))
            .toList();
    var election =
        new ElectLeadersRequest(
            PREFERRED_ELECTION, List.of(new ElectLeadersRequest.Topic(topic.name(), indexes)), 0);
    cluster.sendRequest(
        controller,
        new AlterPartitionReassignmentsRequest(
            0, true, List.of(new AlterPartitionReassignmentsRequest.Topic(topic.name(), targets))),
        _ -> cluster.sendRequest(controller, election, _ -> {}));
  }

  private static int[] rotateIds(int[] ids, int distance) {
    return IntStream.range(0, ids.length)
        .map(index -> ids[(index + distance) % ids.length])
        .toArray();
  }
}
