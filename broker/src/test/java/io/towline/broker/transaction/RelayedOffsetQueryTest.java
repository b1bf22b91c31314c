package io.towline.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.coordinator.MetadataLag;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quorum outage, in which a coordinator reaches only its follower. */
class RelayedOffsetQueryTest implements Peers, ForwardingScheduler, MetadataCatchUp.OffsetQuery {
  private static final String TOPIC = "events";
  private static final Uuid TOPIC_ID = new Uuid(1, 1);
  private static final Uuid OTHER_TOPIC_ID = new Uuid(2, 2);
  private static final Uuid OFFSETS_TOPIC_ID = new Uuid(3, 3);
  private static final long END_OFFSET = 10;

  private final ScriptedLink link = new ScriptedLink();
  private MetadataImage image = createImage(TOPIC_ID, END_OFFSET);
  private final CoordinatorThread thread =
      new CoordinatorThread(this, this, new SplittableRandom(1), () -> image, link::getNowMs);
  private final CompletableFuture<Long> directResult = new CompletableFuture<>();
  private final RelayedOffsetQuery query =
      new RelayedOffsetQuery(1, this, thread, () -> directResult);
  private final MetadataLag lag = new MetadataLag(thread, this);
  private boolean answersMetadata = true;
  private int metadataRequestCount;

  @Test
  void refusesUntilTheImageHasARecreationThatTheFollowerHasApplied() {
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();

    image = createImage(OTHER_TOPIC_ID, END_OFFSET + 3);

    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isTrue();
  }

  @Test
  void refusesWhileTheFollowersTopicsAreBeingRead() {
    answersMetadata = false;

    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();
  }

  @Test
  void servesAfterOneComparisonIfTheFollowerHasOnlyOtherChanges() {
    assertThat(checkImage(TOPIC_ID, END_OFFSET + 100)).isTrue();
    assertThat(checkImage(TOPIC_ID, END_OFFSET + 100)).isTrue();
    assertThat(metadataRequestCount).isOne();
  }

  @Test
  void servesIfOnlyTheFollowerLacksARecreation() {
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET - 3)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, END_OFFSET + 3})
  void findsTheReplacedTopicAfterARefusalOrWhileTheImageLags(long quorumOffset) {
    directResult.complete(quorumOffset);
    assertThat(query.queryWithoutRelays()).isCompletedWithValue(quorumOffset);

    answerRequests(OTHER_TOPIC_ID, END_OFFSET + 3);

    assertThat(query.isReplaced(TOPIC_ID)).isTrue();
    assertThat(query.isReplaced(OFFSETS_TOPIC_ID)).isFalse();
  }

  private boolean checkImage(Uuid followerTopicId, long followerEndOffset) {
    CompletableFuture<Boolean> admission = lag.waitUntilNoTopicIsReplaced();
    answerRequests(followerTopicId, followerEndOffset);
    return admission.resultNow();
  }

  private void answerRequests(Uuid followerTopicId, long followerEndOffset) {
    for (int step = 0; step < 500; step++) {
      for (ScriptedLink.Sent sent : link.takeRequests(10)) {
        if (sent.request() instanceof ApiVersionsRequest) {
          sent.response()
              .complete(
                  new ApiVersionsResponseBuilder()
                      .setFinalizedFeaturesEpoch(followerEndOffset - 1)
                      .build());
        } else if (sent.request() instanceof MetadataRequest && answersMetadata) {
          metadataRequestCount++;
          var topic =
              new MetadataResponseBuilder.Topic()
                  .setName(TOPIC)
                  .setTopicId(followerTopicId)
                  .build();
          sent.response().complete(new MetadataResponseBuilder().setTopics(List.of(topic)).build());
        }
      }
    }
  }

  /** The brokers are fenced, so that none is selected as a relay. */
  private static MetadataImage createImage(Uuid topicId, long endOffset) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    int[] replicas = {1, 2};
    for (int brokerId : replicas) {
      builder.replay(
          new RegisterBrokerRecordBuilder().setBrokerId(brokerId).setFenced(true).build());
    }
    builder.replay(new TopicRecord(TOPIC, topicId));
    builder.replay(new TopicRecord(GroupCoordinator.TOPIC, OFFSETS_TOPIC_ID));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(OFFSETS_TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(1)
            .build());
    return builder.build().withEndOffset(endOffset);
  }

  @Override
  public void queryMetadataOffset(LongConsumer callback) {
    Futures.handleResult(query.queryHighWatermark(), (offset, _) -> callback.accept(offset));
  }

  @Override
  public long getReplacementOffset() {
    return query.getReplacementOffset();
  }

  @Override
  public Scheduler getScheduler(int brokerId) {
    return this;
  }

  @Override
  public RequestSender connect(Broker broker) {
    return link.connect(InetSocketAddress.createUnresolved("localhost", 9092), "coordinator");
  }

  @Override
  public Scheduler scheduler() {
    return link;
  }
}
