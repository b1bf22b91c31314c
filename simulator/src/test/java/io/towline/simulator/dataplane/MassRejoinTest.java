package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Broker 2 returns to 100 idle ISRs of broker 1, which may have 20 expansions pending. */
class MassRejoinTest {
  private static final int PARTITION_COUNT = 100;
  private static final int BROKER_COUNT = 1_000;
  private static final List<Integer> ALL_INDEXES =
      IntStream.range(0, PARTITION_COUNT).boxed().toList();

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(PARTITION_COUNT);
  private final List<Integer> proposedIndexes = new ArrayList<>();

  MassRejoinTest() throws IOException {
    for (int id = 4; id <= BROKER_COUNT; id++) {
      cluster.applyRecord(
          new RegisterBrokerRecordBuilder().setBrokerId(id).setBrokerEpoch(id).build());
    }
    cluster.alterPartitionListener =
        request ->
            request.topics().getFirst().partitions().stream()
                .filter(proposal -> proposal.newIsr().length == 3)
                .map(AlterPartitionRequest.Partition::partitionIndex)
                .forEach(proposedIndexes::add);
    cluster.controller.isUnreachable = true;
    for (int index : ALL_INDEXES) {
      cluster.applyRecord(
          cluster.buildChange().setPartitionId(index).setIsr(new int[] {1, 3}).build());
    }
    cluster.runFor(1_500);
  }

  @Test
  void proposesTheWaitingRejoinsInOrderWithoutAFurtherFetch() {
    cluster.getBroker(2).isIsolated = true;
    cluster.controller.isUnreachable = false;
    cluster.runFor(300);

    assertThat(proposedIndexes).containsExactlyInAnyOrderElementsOf(ALL_INDEXES);
    assertThat(proposedIndexes.subList(20, PARTITION_COUNT)).isSorted();
  }

  @Test
  void proposesEveryPartitionBeforeItRepeatsARefusedOneAndThenRepeatsAll() {
    cluster.controller.ineligibleBrokerId = 2;
    cluster.controller.isUnreachable = false;
    cluster.runFor(3_000);
    assertThat(proposedIndexes.subList(0, PARTITION_COUNT))
        .containsExactlyInAnyOrderElementsOf(ALL_INDEXES);

    cluster.controller.ineligibleBrokerId = -1;
    cluster.runFor(3_000);

    assertThat(cluster.getBroker(1).getPlane().getReplicas().getBroker().getImage().getTopics())
        .flatMap(topic -> topic.partitions().streamValues().toList())
        .hasSize(PARTITION_COUNT)
        .allSatisfy(partition -> assertThat(partition.isr()).hasSize(3));
  }

  /** a raised minimum ISR did not end the wait in the queue. */
  @Test
  void proposesTheWaitingRejoinsUrgentlyAfterTheMinimumRisesAboveTheIsr() {
    cluster.setTopicConfig("min.insync.replicas", "3");
    cluster.runFor(1_000);
    // The 20 pending expansions keep failing, so the queue does not advance.
    cluster.controller.failsRequest =
        request -> request.topics().getFirst().partitions().size() == 20;
    cluster.controller.isUnreachable = false;
    cluster.runFor(300);

    assertThat(proposedIndexes).doesNotHaveDuplicates().hasSize(PARTITION_COUNT - 20);
  }

  @Test
  void proposesNoWaitingRejoinOfAReplacedProcess() {
    cluster.getBroker(2).isMetadataDelayed = true;
    cluster.applyRecord(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(2)
            .setBrokerEpoch(10_000)
            .setFenced(false)
            .build());
    cluster.controller.ineligibleBrokerId = 2;
    cluster.controller.isUnreachable = false;
    cluster.runFor(300);

    assertThat(proposedIndexes).as("the proposals from before the registration").hasSize(20);
  }
}
