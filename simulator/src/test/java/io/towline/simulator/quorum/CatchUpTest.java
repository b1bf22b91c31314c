package io.towline.simulator.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.simulator.engine.SimulatedNetwork.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A broker that returns with a backlog of metadata. */
class CatchUpTest {
  @ParameterizedTest
  @EnumSource
  void brokerCatchesUpOverALinkOf3Megabits(Implementation implementation) {
    var quorum =
        ScriptedQuorum.createWithFanOut(
            ClusterSpec.create(3)
                .withObservers(List.of(implementation))
                .withFetchMaxBytes(1 << 20));
    quorum.waitForConvergence();
    QuorumNode broker = quorum.cluster.getNode(4);
    broker.kill();
    // The backlog has about 1.6 MB.
    long commitOffset = commitBatches(quorum, 100);

    quorum.network.setExtraDelayUs(message ->
        message.destinationId() == broker.getId()
            ? (long) countRecordBytes(message) * Byte.SIZE / 3
            : 0);
    broker.start();
    quorum.runFor(60_000);

    assertThat(broker.getView().log().end().endOffset()).isGreaterThanOrEqualTo(commitOffset);
  }

  @ParameterizedTest
  @CsvSource({
    "TOWLINE, false, true",
    "STOCK_4_4, false, true",
    "TOWLINE, true, true",
    "TOWLINE, true, false"
  })
  void brokerFarBehindGetsASnapshotThatNoNodeHasWritten(
      Implementation implementation, boolean usesRelays, boolean isRestarted) {
    ClusterSpec spec =
        ClusterSpec.create(3)
            .withObservers(Collections.nCopies(3, implementation))
            .withFetchMaxBytes(1 << 20);
    var quorum =
        usesRelays ? ScriptedQuorum.createWithRelays(spec) : ScriptedQuorum.createWithFanOut(spec);
    quorum.runFor(3000);
    QuorumNode broker = quorum.cluster.getNode(6);
    if (isRestarted) {
      broker.kill();
    } else {
      broker.getHost().getProcess().pause();
    }
    long commitOffset = commitBatches(quorum, 700);
    var recordSizes = new ArrayList<Integer>();
    var snapshotRequests = new ArrayList<Message>();
    quorum.network.addSendListener(message -> {
      if (message.destinationId() == broker.getId()) {
        recordSizes.add(countRecordBytes(message));
      } else if (message.body() instanceof FetchSnapshotRequest) {
        snapshotRequests.add(message);
      }
    });
    // The write of the snapshot outlasts the wait of one Fetch.
    quorum.getLeader().getMachine().setDiskLatencyUs(200_000);

    if (isRestarted) {
      broker.start();
    } else {
      broker.getHost().getProcess().resume();
    }
    quorum.waitUntil(() -> broker.hasView(view -> view.highWatermark() >= commitOffset));

    assertThat(snapshotRequests).isNotEmpty();
    assertThat(recordSizes.stream().mapToInt(Integer::intValue).sum()).isLessThan(1 << 20);
  }

  @Test
  void brokerFindsTheNextLeaderWhileAResponseOfTheFormerOneArrives() {
    var quorum =
        ScriptedQuorum.createWithFanOut(
            ClusterSpec.create(3).withObservers(List.of(Implementation.TOWLINE)));
    quorum.runFor(3000);
    QuorumNode broker = quorum.cluster.getNode(4);
    QuorumNode formerLeader = quorum.getLeader();
    broker.getHost().setSlowSenders(Set.of(formerLeader.getId()));
    formerLeader.getHost().getProcess().pause();
    quorum.runFor(3000);

    assertThat(broker.getView().leaderId()).isNotEqualTo(formerLeader.getId());
    assertThat(broker.getView().hasLeaderContact()).isTrue();
  }

  private static long commitBatches(ScriptedQuorum quorum, int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      DigestStateMachine.get(quorum.getLeader().getHost()).appendBatch(1_000);
    }
    quorum.runFor(5_000);
    assertThat(quorum.getCommitOffset()).isGreaterThan(batchCount * 1_000L);
    return quorum.getCommitOffset();
  }

  static int countRecordBytes(Message message) {
    return message.body() instanceof FetchResponse response
        ? response.responses().stream()
            .flatMap(topic -> topic.partitions().stream())
            .map(FetchResponse.Partition::records)
            .filter(Objects::nonNull)
            .mapToInt(records -> records.sizeBytes())
            .sum()
        : 0;
  }
}
