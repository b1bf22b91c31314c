package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.lifecycle.ControllerClock;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.metadata.ConfigRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);

  RetentionTest() throws IOException {
    cluster.writeAndCommit("a");
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  @Test
  void deletesOnTheLeaderAndThenOnItsIdleFollowers() throws IOException {
    applyRetention(1);
    assertStartOffsets(1);
  }

  @Test
  void countsAFollowersStartOffsetOnlyOnceItIsDurable() {
    PartitionReplica leader = cluster.getBroker(1).getReplica(0);
    cluster.getBroker(2).isDiskStalled = true;
    leader.deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getLowWatermark()).isZero();

    cluster.getBroker(2).isDiskStalled = false;
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(leader.getLowWatermark()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedLogReportsItsLastEpochAfterRestarts(boolean losesPower) throws IOException {
    cluster.electLeader(1, 1, 2, 3);
    int epoch = cluster.getPartition().leaderEpoch();
    cluster.writeAndCommit("b");
    cluster.electLeader(1, 1, 2, 3);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    ScriptedBroker broker = cluster.getBroker(1);
    broker.getReplica(0).deleteRecords(2);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    cluster.electLeader(-1, 1);
    FetchRequest.Partition probe =
        new FetchRequestBuilder.Partition()
            .setLastFetchedEpoch(epoch + 1)
            .setFetchOffset(Long.MAX_VALUE)
            .build();

    for (int count = 0; count < 3; count++) {
      if (losesPower) {
        broker.losePower();
      } else {
        broker.shutDown();
      }
      cluster.start(1);
      assertThat(broker.getReplica(0).getReads().getLogBounds(probe).divergingEpoch())
          .isEqualTo(new FetchResponse.DivergingEpoch(epoch, 2));
    }
  }

  @Test
  void deletesNothingOnAFollowerWithAFastClock() throws IOException {
    applyRetention(2);
    assertStartOffsets(0);
  }

  @Test
  void deletesNothingOnALeaderWhoseClockIsAheadOfTheController() throws IOException {
    ScriptedBroker leader = cluster.getBroker(1);
    var clock = new ControllerClock(leader.getScheduler()::getNowMs, () -> true);
    leader.controllerClockMs = clock::getTimeMs;
    cluster.setTopicConfig("retention.ms", "1000");
    clock.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, Batches.TIMESTAMP, true));
    applyRetention(1);
    assertStartOffsets(0);
    applyRetention(1);
    assertStartOffsets(1);
  }

  @Test
  void compactsNothingWithoutALease() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    ScriptedBroker follower = cluster.getBroker(2);
    follower.isMetadataDelayed = true;
    follower.getPlane().getReplicas().getBroker().getLease().invalidate();
    cluster.setTopicConfig("cleanup.policy", "delete");

    follower.compactLog(Duration.ofDays(2));

    assertThat(follower.readLog()).containsExactly("a", "v", "v", "v");
  }

  @Test
  void compactsNothingWithinTheMinimumLagByAFastClock() throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    cluster.setTopicConfig("min.compaction.lag.ms", "3600000");
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    ScriptedBroker leader = cluster.getBroker(1);

    leader.controllerClockMs = () -> Batches.TIMESTAMP;
    leader.compactLog(Duration.ofDays(2));
    assertThat(leader.readLog()).containsExactly("a", "v", "v", "v");

    leader.controllerClockMs = () -> Long.MAX_VALUE;
    leader.compactLog(Duration.ofDays(2));
    assertThat(leader.readLog()).containsOnlyOnce("v");
  }

  @Test
  void deletesNothingOnADeposedLeader() throws IOException {
    cluster.getBroker(1).isIsolated = true;
    cluster.getBroker(1).isMetadataDelayed = true;
    cluster.controller.isUnreachable = true;
    cluster.electLeader(2, 2, 3);
    cluster.setTopicConfig("retention.ms", "-1");
    applyRetention(1);
    assertStartOffsets(0);
  }

  @Test
  void deletesNothingWithoutALease() throws IOException {
    cluster.getBroker(1).getPlane().getReplicas().getBroker().getLease().invalidate();
    applyRetention(1);
    assertStartOffsets(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesNothingByTheFormerRetentionOfLaggingMetadata(boolean catchesUp) throws IOException {
    ScriptedBroker leader = cluster.getBroker(1);
    var check = new CompletableFuture<Boolean>();
    leader.metadataCheck = () -> check;
    leader.isMetadataDelayed = true;
    cluster.setTopicConfig("retention.ms", "-1");
    applyRetention(1);

    leader.isMetadataDelayed = !catchesUp;
    cluster.publishImage();
    check.complete(catchesUp);
    cluster.runFor(5 * ScriptedCluster.FETCH_TIMEOUT_MS);

    assertStartOffsets(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactsNothingByTheFormerPolicyOfLaggingMetadata(boolean catchesUp) throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    ScriptedBroker follower = cluster.getBroker(2);
    follower.isMetadataDelayed = true;
    cluster.setTopicConfig("cleanup.policy", "delete");
    for (int sequence = 0; sequence < 3; sequence++) {
      cluster.writeAndCommit(Batches.createKeyedBatch("key", sequence, "v"));
    }
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    follower.metadataCheck =
        () -> {
          follower.isMetadataDelayed = !catchesUp;
          cluster.publishImage();
          return CompletableFuture.completedFuture(catchesUp);
        };

    follower.compactLog(Duration.ofDays(2));

    assertThat(follower.readLog()).containsExactly("a", "v", "v", "v");
  }

  @Test
  void countsOnlyCommittedBytes() throws IOException {
    cluster.setTopicConfig("retention.ms", "-1");
    cluster.setTopicConfig("retention.bytes", "1000");
    ScriptedBroker leader = cluster.getBroker(1);
    leader.getReplica(0).getLog().roll();
    var _ = leader.produce(-1, Batches.createBatch("x".repeat(2_000)));
    assertThat(leader.getReplica(0).getLog().getEndOffset()).isEqualTo(2);
    applyRetention(1);
    assertStartOffsets(0);
    applyRetention(1);
    assertStartOffsets(1);
  }

  @Test
  void rollsASegmentBeforeItWouldOverflowTheIndexOfStock() {
    cluster.setTopicConfig("segment.index.bytes", "48");
    for (int count = 0; count < 6; count++) {
      cluster.writeAndCommit("x".repeat(5_000));
    }
    assertThat(cluster.getBroker(1).getReplica(0).getLog().getSegments().copySegments()).hasSize(3);
  }

  @Test
  void acceptsABatchAboveTheSizeAtWhichTheIndexRollsASegment() {
    cluster.setTopicConfig("segment.index.bytes", "48");
    assertThat(cluster.writeAndCommit("x".repeat(500_000))).isNotNegative();
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention.ms", "retention.bytes"})
  void deletesNothingWhileRetentionIsPaused(String key) throws IOException {
    cluster.setTopicConfig("retention.ms", "-1");
    cluster.setTopicConfig(key, "0");
    setRetentionPaused("true");
    applyRetention(1);
    assertStartOffsets(0);

    setRetentionPaused(null);
    applyRetention(1);
    assertStartOffsets(1);
  }

  @Test
  void deletesNothingByTheFastClockOfALeaderThatHasBecomeTheActiveController() throws IOException {
    ScriptedBroker leader = cluster.getBroker(1);
    var followsOtherNode = new AtomicBoolean(true);
    var clock = new ControllerClock(leader.getScheduler()::getNowMs, followsOtherNode::get);
    leader.controllerClockMs = clock::getTimeMs;
    clock.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, Batches.TIMESTAMP, true));
    long laterTimeMs = Batches.TIMESTAMP + Duration.ofDays(8).toMillis();
    followsOtherNode.set(false);
    clock.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, laterTimeMs, true));
    applyRetention(1);
    assertStartOffsets(0);

    followsOtherNode.set(true);
    clock.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY, laterTimeMs, true));
    applyRetention(1);
    assertStartOffsets(1);
  }

  private void setRetentionPaused(String value) {
    cluster.applyRecord(
        new ConfigRecord(ConfigResource.BROKER, "", BrokerConfigs.RETENTION_PAUSED, value));
  }

  private void applyRetention(int brokerId) throws IOException {
    cluster.getBroker(brokerId).getReplica(0).getStore().applyRetention(Long.MAX_VALUE);
    cluster.runFor(5 * ScriptedCluster.FETCH_TIMEOUT_MS);
  }

  private void assertStartOffsets(long expectedOffset) {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      assertThat(cluster.getBroker(brokerId).getReplica(0).getLog().getStartOffset())
          .isEqualTo(expectedOffset);
    }
  }
}
