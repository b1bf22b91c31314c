package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.FeatureLevelRecord;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownReplicationBugsTest {
  // journal/bug-R-30-unanswered-expansion.md
  @Test
  void unansweredExpansionEndsUnderAStockControllerWithoutDirectories() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    cluster.applyRecord(
        new FeatureLevelRecord("metadata.version", MetadataVersion.V3_6_IV2.level()));
    ElectableReplicaTest.abandonExpansionUnderAStockController(cluster);

    var write = cluster.getBroker(1).produce(-1, Batches.createBatch("a"));
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThatThrownBy(() -> assertThat(write).isDone()).isInstanceOf(AssertionError.class);
  }

  // journal/bug-D-55-entry-hides-described-position.md
  @Test
  void acceptsTheNextBatchAfterAnEarlierEntryWithoutADescription() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    ScriptedBroker second = cluster.getBroker(2);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "first"));
    // This replaces the state that a stock leader's follower keeps from its high watermark.
    var keptState = cluster.getBroker(1).getReplica(0).encodeDeletedProducers(1);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 1, "second"));
    cluster.getBroker(1).getReplica(0).deleteRecords(2);
    second.responseEditor =
        response ->
            response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
                ? new FetchResponseBuilder.Partition(response).setRecords(keptState).build()
                : response;
    second.losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ true);
    cluster.electLeaderOnceInSync(2);

    ErrorCode error =
        cluster.awaitError(second.produce(-1, Batches.createIdempotentBatch(0, 2, "next")));

    assertThatThrownBy(() -> assertThat(error).isIn(ErrorCode.NONE, ErrorCode.NOT_ENOUGH_REPLICAS))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-D-56-start-state-of-a-removed-directory.md
  @Test
  void logThatTheWriteAheadLogRestoresKeepsItsDeletedProducers() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    ScriptedBroker second = cluster.getBroker(2);
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "deleted"));
    cluster.getBroker(1).getReplica(0).deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    second.getReplica(0).getStore().checkpoint();
    cluster.writeAndCommit("restored");
    Path directory = second.getReplica(0).getLog().getDirectory();
    second.losePower();
    second.disk.deleteDirectory(directory);
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);

    long offset = cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "deleted"));

    assertThatThrownBy(() -> assertThat(offset).isZero()).isInstanceOf(AssertionError.class);
  }
}
