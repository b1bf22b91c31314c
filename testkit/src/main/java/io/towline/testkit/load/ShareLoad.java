package io.towline.testkit.load;

import io.towline.protocol.Uuid;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.HistoryWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.common.config.ConfigResource;

/** One share group that consumes {@link DataTopic#PLAIN} from its first record. */
final class ShareLoad {
  static final String GROUP_ID = "share";
  static final String TOPIC = DataTopic.PLAIN.getTopicName();
  static final String STATE_TOPIC = "__share_group_state";

  /** The limit is the highest that brokers allow by default, so that no record reaches it. */
  private static final Map<String, String> GROUP_CONFIGS =
      Map.of("share.auto.offset.reset", "earliest", "share.delivery.count.limit", "10");

  private static final int FETCHERS_PER_BROKER = 2;

  private ShareLoad() {}

  /**
   * Starts the members on {@code threads}, and waits until {@link #STATE_TOPIC} exists.
   *
   * @param catchUp waits until every broker has the latest metadata
   */
  static void startMembers(
      Target target, HistoryWriter history, ClientThreads threads, Runnable catchUp)
      throws ExecutionException, InterruptedException {
    try (Admin admin = target.createAdmin()) {
      var group = new ConfigResource(ConfigResource.Type.GROUP, GROUP_ID);
      for (Map.Entry<String, String> config : GROUP_CONFIGS.entrySet()) {
        AdminOperations.setConfig(admin, group, config.getKey(), config.getValue());
      }
      catchUp.run();
      var topicId =
          Waits.retryUntilSuccess(
              "the id of topic " + TOPIC,
              () ->
                  Objects.requireNonNull(
                          admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC))
                      .topicId());
      var wireId = new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
      threads.startOwnedClient(new ShareMember(target, history));
      for (int brokerId : target.brokers().keySet()) {
        for (int index = 0; index < FETCHERS_PER_BROKER; index++) {
          threads.startOwnedClient(new ShareFetcher(brokerId, index, wireId, target, history));
        }
      }
      Waits.retryUntilSuccess(
          "topic " + STATE_TOPIC, () -> AdminOperations.describePartitions(admin, STATE_TOPIC));
    }
  }

  /** Waits until the brokers report that the group has finished every record. */
  static void waitUntilConsumed(Target target) {
    try (Admin admin = target.createAdmin()) {
      Waits.waitUntil(
          "a lag of 0 in group " + GROUP_ID,
          () ->
              admin
                      .listShareGroupOffsets(Map.of(GROUP_ID, new ListShareGroupOffsetsSpec()))
                      .partitionsToOffsetInfo(GROUP_ID)
                      .get()
                      .values()
                      .stream()
                      .filter(info -> info != null && info.lag().equals(Optional.of(0L)))
                      .count()
                  == DataTopics.PARTITION_COUNT);
    }
  }
}
