package io.towline.simulator.dataplane;

import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.metadata.MetadataReadIndex;
import io.towline.broker.metadata.PeerMetadata;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.produce.DeletedTopicCheck;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Broker 1 has the topic's only replica and a {@link DeletedTopicCheck} with a scripted quorum. */
final class LeaseGapFixture implements Peers, RequestSender {
  private static final int LEASE_DURATION_MS = 60_000;

  final ScriptedCluster cluster = new ScriptedCluster(1);
  final ScriptedBroker leader = cluster.getBroker(1);
  boolean isQuorumReachable = true;
  boolean isQueryRefused;
  boolean isPeerReachable;
  int queryCount;

  private final MetadataApplier applier = new MetadataApplier(Runnable::run);
  private final LocalBroker broker = leader.getPlane().getReplicas().getBroker();

  LeaseGapFixture() throws IOException {
    cluster.createTopic(1, 1);
    ManualScheduler scheduler = leader.getScheduler();
    deliverMetadata();
    var nameCheck =
        new TopicNameCheck(
            scheduler,
            applier.getReceivedImage(),
            new MetadataReadIndex(scheduler, this::queryQuorum),
            new PeerMetadata(leader.id, this, broker::getImage, new Random(1)));
    leader
        .getPlane()
        .getProduceHandler()
        .setDeletedTopicCheck(
            new DeletedTopicCheck(nameCheck, broker.getLease(), scheduler::getNowMs));
    renewLease();
    cluster.writeAndCommit("a");
  }

  void renewLease() {
    var response = new BrokerHeartbeatResponse(0, (short) 0, true, false, false);
    broker
        .getLease()
        .applyResponse(
            LeaseGrant.create(LEASE_DURATION_MS, true, false).encode(response),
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
    applier.handleUpdate(new MetadataUpdate(broker.getImage(), 0, true));
  }

  CompletableFuture<ProduceResponse.Partition> produce() {
    return leader.produce(-1, Batches.createBatch("b"));
  }

  @Override
  public Scheduler getScheduler(int brokerId) {
    return leader.getScheduler();
  }

  @Override
  public RequestSender connect(Broker peer) {
    return this;
  }

  @Override
  @SuppressWarnings("unchecked") // Each request gets its own response type.
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, VersionRange versions, int timeoutMs) {
    var result = new CompletableFuture<Response>();
    answerOnceReachable(request, result);
    return (CompletableFuture<R>) result;
  }

  @Override
  public void close() {}

  private void answerOnceReachable(Request<?> request, CompletableFuture<Response> result) {
    if (!isPeerReachable) {
      leader.getScheduler().schedule(() -> answerOnceReachable(request, result), 1);
    } else if (request instanceof ApiVersionsRequest) {
      result.complete(
          new ApiVersionsResponseBuilder()
              .setFinalizedFeaturesEpoch(getCommittedOffset() - 1)
              .build());
    } else {
      var topic =
          new MetadataResponseBuilder.Topic()
              .setName(ScriptedCluster.TOPIC)
              .setTopicId(cluster.getTopicId())
              .build();
      result.complete(new MetadataResponseBuilder().setTopics(List.of(topic)).build());
    }
  }

  private CompletableFuture<Long> queryQuorum() {
    queryCount++;
    return CompletableFuture.completedFuture(
        isQuorumReachable && !isQueryRefused
            ? getCommittedOffset()
            : MetadataReadIndex.UNKNOWN_OFFSET);
  }

  private long getCommittedOffset() {
    return cluster.getBroker(2).getPlane().getReplicas().getBroker().getImage().endOffset();
  }
}
