package io.towline.plugins.authorization;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.RequestMemory;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.share.AcknowledgedTopic;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The topics of a connection's fetch and share sessions, which later requests omit. They count
 * toward the connection's memory, so a request whose topics do not fit closes the connection.
 */
final class SessionTopics {
  private static final int MAX_TOPIC_COUNT = 20_000;

  /** An element of a set, without the characters of a name. */
  private static final int ENTRY_BYTES = 96;

  private Set<String> names = new HashSet<>();
  private Set<Uuid> unknownIds = new HashSet<>();
  private Set<Uuid> shareTopicIds = new HashSet<>();
  private long nameLengthSum;

  /** Returns the names of all topics of the session. */
  Set<String> addFetchTopics(FetchRequest fetch, MetadataImage image, RequestMemory memory) {
    if (fetch.sessionEpoch() <= 0 || names.size() + unknownIds.size() > MAX_TOPIC_COUNT) {
      // A cleared set would keep its table.
      names = new HashSet<>();
      unknownIds = new HashSet<>();
      nameLengthSum = 0;
    }
    for (FetchRequest.Topic topic : fetch.topics()) {
      if (topic.topicId().equals(Uuid.ZERO)) {
        addName(topic.topic());
      } else {
        unknownIds.add(topic.topicId());
      }
    }
    unknownIds.removeIf(id -> {
      Topic topic = image.getTopic(id);
      if (topic != null) {
        addName(topic.name());
      }
      return topic != null;
    });
    reserveMemory(memory);
    return names;
  }

  /** Returns the ids of all topics of the share session. */
  Set<Uuid> addShareTopics(List<AcknowledgedTopic> topics, RequestMemory memory) {
    if (shareTopicIds.size() > MAX_TOPIC_COUNT) {
      shareTopicIds = new HashSet<>();
    }
    topics.forEach(topic -> shareTopicIds.add(topic.topicId()));
    reserveMemory(memory);
    return shareTopicIds;
  }

  private void addName(String name) {
    nameLengthSum += names.add(name) ? name.length() : 0;
  }

  /** The request's own reservation covers the additions until now. */
  private void reserveMemory(RequestMemory memory) {
    long entryCount = (long) names.size() + unknownIds.size() + shareTopicIds.size();
    memory.setConnectionStateBytes(ENTRY_BYTES * entryCount + Character.BYTES * nameLengthSum);
  }
}
