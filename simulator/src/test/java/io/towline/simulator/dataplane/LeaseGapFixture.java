package io.towline.simulator.dataplane;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.produce.DeletedTopicCheck;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.node.LeadershipLease;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Broker 1 has the topic's only replica and a {@link DeletedTopicCheck} with a scripted quorum. */
final class LeaseGapFixture implements MetadataCatchUp.OffsetQuery {
  private static final int LEASE_DURATION_MS = 60_000;

  final ScriptedCluster cluster = new ScriptedCluster(1);
  final ScriptedBroker leader = cluster.getBroker(1);
  boolean isQuorumReachable = true;
  boolean isQueryRefused;
  boolean isPeerReachable;
  int queryCount;

  private final LocalBroker broker = leader.getPlane().getReplicas().getBroker();

  LeaseGapFixture() throws IOException {
    cluster.createTopic(1, 1);
    ManualScheduler scheduler = leader.getScheduler();
    var thread =
        new CoordinatorThread(
            scheduler, scheduler, new Random(1), broker::getImage, scheduler::getWallClockMs);
    leader
        .getPlane()
        .getProduceHandler()
        .setDeletedTopicCheck(
            new DeletedTopicCheck(thread, this, this::isReplaced, broker.getLease()));
    renewLease();
    cluster.writeAndCommit("a");
  }

  void renewLease() {
    var response = new BrokerHeartbeatResponse(0, (short) 0, true, false, false);
    broker
        .getLease()
        .applyResponse(
            LeadershipLease.encodeLease(response, LEASE_DURATION_MS, true),
            leader.getScheduler().getNowMs(),
            LEASE_DURATION_MS);
  }

  void expireLease() {
    leader.getScheduler().skipTime(LEASE_DURATION_MS);
  }

  /** Moves the topic's name to a topic on broker 2, without the knowledge of broker 1. */
  void recreateTopic() {
    leader.isMetadataDelayed = true;
    cluster.applyRecord(new RemoveTopicRecord(cluster.getTopicId()));
    cluster.createTopic(1, 2);
  }

  void deliverMetadata() {
    leader.isMetadataDelayed = false;
    cluster.publishImage();
  }

  CompletableFuture<ProduceResponse.Partition> produce() {
    return leader.produce(-1, Batches.createBatch("b"));
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    queryCount++;
    if (isQueryRefused) {
      callback.accept(-1);
    } else if (isQuorumReachable) {
      callback.accept(getCommittedOffset());
    }
  }

  @Override
  public long getReplacementOffset() {
    return isPeerReachable ? getCommittedOffset() : -1;
  }

  private boolean isReplaced(Uuid topicId) {
    return isPeerReachable && !topicId.equals(cluster.getTopicId());
  }

  private long getCommittedOffset() {
    return cluster.getBroker(2).getPlane().getReplicas().getBroker().getImage().endOffset();
  }
}
