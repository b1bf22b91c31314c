package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.metadata.FeatureLevelRecord;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownReplicationBugsTest {
  // journal/bugs/replication/R-030-unanswered-expansion.md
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
}
