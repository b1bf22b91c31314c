package io.towline.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.storage.StorageSettings;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlledShutdownTest {
  private static final int RECORD_COUNT = 3;
  private static final int TIMEOUT_MS = 10_000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderWaitsALimitedTimeForItsIsrToCopyItsBacklog(boolean resumesFetches) {
    try (var failures = new UncaughtFailures()) {
      var scheduler = new Scheduler(1);
      ClusterSpec spec =
          ClusterSpec.create(1).withObservers(Collections.nCopies(3, Implementation.TOWLINE));
      var cluster =
          new SimulatedCluster(
              scheduler,
              failures,
              spec,
              MetadataVersion.LATEST,
              Map.of("min.insync.replicas", "2", StorageSettings.SYNC_THREADS.name(), "1"));
      ClusterScenario.startCluster(cluster);
      scheduler.runFor(2_000);
      RecordTracker tracker = cluster.getTrackers().getFirst();
      int leaderId = cluster.getPartition(tracker).leader();
      SimulatedNetwork network = cluster.getQuorum().getNetwork();
      SimulatedNetwork.BlockRule rule =
          network.block(message ->
              message.body() instanceof FetchRequest && message.destinationId() == leaderId);
      for (int count = 0; count < RECORD_COUNT; count++) {
        produceWithAcksOne(cluster, tracker, leaderId);
      }

      var exit = new CompletableFuture<Void>();
      cluster.findBroker(leaderId).beginShutdown(() -> exit.complete(null));
      if (resumesFetches) {
        scheduler.scheduleMs(2_000, () -> network.unblock(rule));
      }

      assertThat(cluster.runUntil(exit::isDone, TIMEOUT_MS)).isTrue();
      int successorId = cluster.getPartition(tracker).leader();
      long endOffset = cluster.findReplica(successorId, tracker.getId()).getLog().getEndOffset();
      assertThat(endOffset == RECORD_COUNT).isEqualTo(resumesFetches);
    }
  }

  static void produceWithAcksOne(SimulatedCluster cluster, RecordTracker tracker, int leaderId) {
    ByteBuffer batch =
        new RecordBatchBuilder()
            .append(DataClients.RECORD_TIMESTAMP_MS, null, ByteBuffer.allocate(Long.BYTES))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            "",
            tracker.getId().topicId(),
            List.of(
                new ProduceRequest.Partition(tracker.getId().index(), new Records.Memory(batch))));
    var response = new CompletableFuture<ProduceResponse>();
    cluster.sendRequest(
        cluster.getQuorum().getNode(leaderId),
        new ProduceRequest(null, (short) 1, TIMEOUT_MS, List.of(topic)),
        response::complete);
    assertThat(cluster.runUntil(response::isDone, TIMEOUT_MS)).isTrue();
    assertThat(response.join().responses().getFirst().partitionResponses().getFirst().errorCode())
        .isZero();
  }
}
