package io.towline.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import org.junit.jupiter.api.Test;

class UnderReplicatedTopicsTest {
  private static final Uuid TOPIC_ID = new Uuid(9, 9);

  private final UnderReplicatedTopics topics = new UnderReplicatedTopics();

  @Test
  void keepsATopicWhoseCreationReachesTheImageLate() {
    topics.addTopic(TOPIC_ID);
    pollEmptyImage(UnderReplicatedTopics.MAX_ABSENCE_COUNT - 1);
    assertThat(topics.pollTopics(createImage(1))).hasSize(1);
  }

  @Test
  void releasesTheCapacityOfDeletedTopics() {
    for (int index = 0; index < UnderReplicatedTopics.MAX_TOPIC_COUNT; index++) {
      topics.addTopic(new Uuid(1, index));
    }
    topics.addTopic(TOPIC_ID);
    assertThat(topics.pollTopics(createImage(1))).isEmpty();
    pollEmptyImage(UnderReplicatedTopics.MAX_ABSENCE_COUNT);
    topics.addTopic(TOPIC_ID);
    assertThat(topics.pollTopics(createImage(1))).hasSize(1);
  }

  @Test
  void dropsATopicOnceItIsExpanded() {
    topics.addTopic(TOPIC_ID);
    assertThat(topics.pollTopics(createImage(1, 2, 3))).isEmpty();
    assertThat(topics.pollTopics(createImage(1))).isEmpty();
  }

  @Test
  void dropsATopicFromWhichAReassignmentHasRemovedAReplica() {
    topics.addTopic(TOPIC_ID);
    assertThat(topics.pollTopics(createImage(1))).hasSize(1);
    assertThat(topics.pollTopics(createImage(1, 2))).hasSize(1);
    assertThat(topics.pollTopics(createImage(2))).isEmpty();
  }

  private void pollEmptyImage(int pollCount) {
    for (int index = 0; index < pollCount; index++) {
      assertThat(topics.pollTopics(MetadataImage.EMPTY)).isEmpty();
    }
  }

  private static MetadataImage createImage(int... replicas) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new TopicRecord("events", TOPIC_ID));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(1)
            .build());
    return builder.build();
  }
}
