package io.towline.coordinator.record;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** The partitions for which share coordinators have, or may have, the state of a share group. */
@Schema(flexibleSince = 0)
public record ShareTopicsValue(
    List<Topic> initializingTopics,
    List<Topic> initializedTopics,
    List<DeletingTopic> deletingTopics) {
  public record Topic(Uuid topicId, String topicName, int[] partitions) {}

  public record DeletingTopic(Uuid topicId, String topicName) {}
}
