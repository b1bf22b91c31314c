package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/**
 * A follower that has caught up joins the ISR without a timer, unless it returns from an outage.
 */
class IsrJoinDelayTest {
  /** Longer than the time for which a leader remembers a follower's last acknowledgement. */
  private static final int ABSENCE_MS = 4_000;

  private static final int PRODUCE_INTERVAL_MS = 10;

  private final ScriptedCluster cluster = new ScriptedCluster(1);

  IsrJoinDelayTest() throws IOException {}

  @Test
  void addsAReturningFollowerForWhichAReassignmentWaits() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
    cluster.getBroker(3).losePower();
    runLoad(ABSENCE_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    cluster.applyRecord(cluster.buildChange().setAddingReplicas(new int[] {3}).build());
    cluster.start(3);
    runLoad(4 * ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void takesAShortStallAfterAnIdlePeriodForNoOutage() {
    cluster.createTopic(1, 1, 2, 3);
    cluster.writeAndCommit("a");
    cluster.runFor(ABSENCE_MS);
    ScriptedBroker third = cluster.getBroker(3);
    third.isDiskStalled = true;
    runLoad(700);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);

    // In a new epoch, the follower's next request acknowledges no timed record.
    cluster.electLeader(1, 1, 2);
    third.isDiskStalled = false;
    runLoad(4 * ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().isr()).containsExactly(1, 2, 3);
  }

  @Test
  void addsTwoFollowersThatCatchUpTogether() {
    cluster.createTopic(1, 1);
    cluster.applyRecord(
        cluster
            .buildChange()
            .setReplicas(new int[] {1, 2, 3})
            .setDirectories(Collections.nCopies(3, DirectoryIds.UNASSIGNED))
            .setAddingReplicas(new int[] {2, 3})
            .build());
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 2, 3);
  }

  @Test
  void proposesFewRejoinsAtATimeInALargeCluster() throws IOException {
    int partitionCount = 60;
    cluster.createTopic(partitionCount, 1, 2, 3);
    for (int brokerId = 4; brokerId <= 1_000; brokerId++) {
      cluster.applyRecord(new RegisterBrokerRecordBuilder().setBrokerId(brokerId).build());
    }
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.getBroker(3).losePower();
    for (int index = 0; index < partitionCount; index++) {
      cluster.applyRecord(
          cluster.buildChange().setPartitionId(index).setIsr(new int[] {1, 2}).build());
    }
    List<Integer> requestSizes = new ArrayList<>();
    cluster.alterPartitionListener =
        request -> requestSizes.add(request.topics().getFirst().partitions().size());

    cluster.start(3);
    cluster.runFor(ABSENCE_MS);

    assertThat(requestSizes).containsExactly(20, 20, 20);
  }

  @Test
  void addsAFollowerWhileTheControllerRefusesAnother() {
    cluster.createTopic(1, 1, 2, 3);
    ScriptedBroker second = cluster.getBroker(2);
    cluster.writeAndCommit("a");
    second.isDiskStalled = true;
    cluster.controller.ineligibleBrokerId = 3;
    cluster.electLeader(1, 1);
    var _ = cluster.getBroker(1).produce(1, createBatch("b"));
    var refusalCount = new AtomicInteger();
    cluster.alterPartitionListener =
        request -> {
          if (BrokerIds.contains(request.topics().getFirst().partitions().getFirst().newIsr(), 3)) {
            refusalCount.incrementAndGet();
          }
        };
    cluster.runFor(1);
    // The backoff has then reached 400 ms.
    for (int elapsedMs = 0; refusalCount.get() < 3 && elapsedMs < ABSENCE_MS; elapsedMs++) {
      cluster.runFor(1);
    }
    assertThat(cluster.getPartition().isr()).containsExactly(1);

    second.isDiskStalled = false;
    cluster.runFor(2 * ScriptedCluster.EXCHANGE_MS);

    assertThat(cluster.getPartition().isr()).containsExactly(1, 2);
  }

  private void runLoad(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += PRODUCE_INTERVAL_MS) {
      var _ = cluster.getBroker(1).produce(-1, createBatch("load"));
      cluster.runFor(PRODUCE_INTERVAL_MS);
    }
  }
}
