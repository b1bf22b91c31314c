package io.towline.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.coordinator.GroupCoordinator;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quorum outage, in which a coordinator reaches only its follower. */
class PeerMetadataTest {
  private static final String TOPIC = "events";
  private static final Uuid TOPIC_ID = new Uuid(1, 1);
  private static final Uuid OTHER_TOPIC_ID = new Uuid(2, 2);
  private static final Uuid OFFSETS_TOPIC_ID = new Uuid(3, 3);
  private static final long END_OFFSET = 10;

  private final NameCheckFixture fixture = new NameCheckFixture(createImage(TOPIC_ID, END_OFFSET));

  @Test
  void refusesUntilTheImageHasARecreationThatTheFollowerHasApplied() {
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();

    fixture.setImage(createImage(OTHER_TOPIC_ID, END_OFFSET + 3));

    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isTrue();
  }

  @Test
  void servesIfTheFollowersLeadIsShorterThanARecreation() {
    assertThat(checkImage(TOPIC_ID, END_OFFSET + 2)).isTrue();
  }

  @Test
  void servesIfOnlyTheFollowerLacksARecreation() {
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET - 3)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, END_OFFSET + 3})
  void findsTheReplacedTopicAfterARefusalOrWhileTheImageLags(long quorumOffset) {
    fixture.quorumOffset = quorumOffset;
    assertThat(checkImage(OTHER_TOPIC_ID, END_OFFSET + 3)).isFalse();
    MetadataImage image = createImage(TOPIC_ID, END_OFFSET);

    var replacedTopic = fixture.nameCheck.confirmWithPeer(image.getTopic(TOPIC_ID));
    var otherTopic = fixture.nameCheck.confirmWithPeer(image.getTopic(OFFSETS_TOPIC_ID));
    answerRequests(OTHER_TOPIC_ID, END_OFFSET + 3);

    assertThat(replacedTopic).isCompletedWithValue(false);
    assertThat(otherTopic).isCompletedWithValue(true);
  }

  private boolean checkImage(Uuid followerTopicId, long followerEndOffset) {
    CompletableFuture<Boolean> admission = fixture.nameCheck.waitUntilNoTopicIsReplaced();
    answerRequests(followerTopicId, followerEndOffset);
    return admission.resultNow();
  }

  private void answerRequests(Uuid followerTopicId, long followerEndOffset) {
    for (int step = 0; step < 500; step++) {
      for (ScriptedLink.Sent sent : fixture.link.takeRequests(10)) {
        if (sent.request() instanceof ApiVersionsRequest) {
          sent.response()
              .complete(
                  new ApiVersionsResponseBuilder()
                      .setFinalizedFeaturesEpoch(followerEndOffset - 1)
                      .build());
        } else if (sent.request() instanceof MetadataRequest) {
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

  /** The brokers are fenced, so that none is selected at random. */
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
}
