package io.towline.systemtests.differential;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates requests about topics. Random placement is only validated, never stored. */
final class TopicRequests {
  private static final int TIMEOUT_MS = 60_000;

  private TopicRequests() {}

  static Call createTopics(RequestChoices choices) {
    boolean isPlacedByController = choices.isOneIn(4);
    List<CreateTopicsRequest.Topic> topics =
        choices.generateList(() -> {
          int factor = choices.pick(1, 2, 3, 3, 3);
          List<CreateTopicsRequest.Assignment> assignments =
              IntStream.range(0, isPlacedByController ? 0 : choices.pick(1, 2, 3))
                  .mapToObj(index ->
                      new CreateTopicsRequest.Assignment(
                          index + (choices.isOneIn(40) ? 1 : 0), choices.pickReplicas(factor)))
                  .toList();
          List<CreateTopicsRequest.ConfigEntry> configs =
              Stream.generate(() -> ConfigRequests.pickEntry(choices, ConfigResource.TOPIC))
                  .limit(choices.pick(0, 0, 1, 2))
                  .map(entry -> new CreateTopicsRequest.ConfigEntry(entry.name(), entry.value()))
                  .toList();
          return new CreateTopicsRequest.Topic(
              choices.pickTopicName(),
              isPlacedByController
                  ? choices.pick(-2, -1, 0, 1, 4, 20_000)
                  : choices.pickMostly(-1, 1),
              (isPlacedByController ? choices.pick(-2, -1, 0, 1, 3, 9) : choices.pickMostly(-1, 1))
                  .shortValue(),
              assignments,
              configs);
        });
    // Only Towline checks the names of one request against each other: a documented difference.
    boolean hasCollision =
        topics.stream()
            .map(CreateTopicsRequest.Topic::name)
            .toList()
            .containsAll(List.of("a.b", "a_b"));
    return choices.callAsClient(
        new CreateTopicsRequest(
            hasCollision ? topics.subList(0, 1) : topics,
            TIMEOUT_MS,
            isPlacedByController || choices.isOneIn(10)));
  }

  static Call deleteTopics(RequestChoices choices) {
    List<String> names = choices.generateList(choices::pickTopicName);
    List<DeleteTopicsRequest.Topic> topics =
        names.stream()
            .map(name ->
                choices.pickMostly(
                    choices.pick(
                        new DeleteTopicsRequest.Topic(name, Uuid.ZERO),
                        new DeleteTopicsRequest.Topic(null, choices.getTopicId(name))),
                    new DeleteTopicsRequest.Topic(name, choices.getTopicId(name)),
                    new DeleteTopicsRequest.Topic(null, Uuid.ZERO)))
            .toList();
    return choices.callAsClient(new DeleteTopicsRequest(topics, names, TIMEOUT_MS));
  }

  static Call createPartitions(RequestChoices choices) {
    boolean isPlacedByController = choices.isOneIn(4);
    List<CreatePartitionsRequest.Topic> topics =
        choices.generateList(() -> {
          String name = choices.pickTopicName();
          Topic topic = choices.image.getTopic(name);
          int factor = topic == null ? 1 : topic.requirePartition(0).replicas().length;
          // Stock takes the factor from an arbitrary partition, so it must be the same in all.
          boolean isUniform =
              topic == null
                  || topic
                      .partitions()
                      .streamValues()
                      .allMatch(partition -> partition.replicas().length == factor);
          var assignment =
              new CreatePartitionsRequest.Assignment(
                  choices.pickReplicas(choices.pickMostly(factor, 2)));
          return new CreatePartitionsRequest.Topic(
              isUniform ? name : "missing",
              (topic == null ? 0 : topic.partitionCount())
                  + choices.pickMostly(1, -1, 0, 2, 20_000),
              isPlacedByController ? null : List.of(assignment));
        });
    return choices.callAsClient(
        new CreatePartitionsRequest(
            topics, TIMEOUT_MS, isPlacedByController || choices.isOneIn(10)));
  }

  static Call reassign(RequestChoices choices) {
    String name = choices.pickTopicName();
    int index = choices.pickPartitionIndex(name);
    Partition current = choices.image.getPartition(choices.getTopicId(name), index);
    // A new target during a reassignment is a documented difference, so only cancellation follows.
    boolean cancels = (current != null && current.isReassigning()) || choices.isOneIn(10);
    var partition =
        new AlterPartitionReassignmentsRequest.Partition(
            index, cancels ? null : choices.pickReplicas(choices.pick(1, 2, 3, 3, 4)));
    return choices.callAsClient(
        new AlterPartitionReassignmentsRequest(
            TIMEOUT_MS,
            !choices.isOneIn(5),
            List.of(new AlterPartitionReassignmentsRequest.Topic(name, List.of(partition)))));
  }

  static Call listReassignments(RequestChoices choices) {
    String name = choices.pickTopicName();
    return choices.callAsClient(
        new ListPartitionReassignmentsRequest(
            TIMEOUT_MS,
            choices.pick(
                null,
                List.of(new ListPartitionReassignmentsRequest.Topic(name, new int[] {0, 1, 50})))));
  }

  /** Returns the election that a periodic task would run for the leaderless {@code entry}. */
  static Call retryElection(RequestChoices choices, PartitionEntry entry) {
    var configs =
        new EffectiveConfigs(
            new Config(
                "test", Map.of("node.id", Integer.toString(choices.controller.getNode().getId()))));
    boolean isUnclean =
        configs.getTopicValue(
            choices.image, entry.topic().name(), TopicConfigs.UNCLEAN_LEADER_ELECTION_ENABLE);
    var topic = new ElectLeadersRequest.Topic(entry.topic().name(), new int[] {entry.index()});
    return new Call(
        new ElectLeadersRequest((byte) (isUnclean ? 1 : 0), List.of(topic), TIMEOUT_MS), 2, null);
  }

  static Call electLeaders(RequestChoices choices) {
    String name = choices.pickTopicName();
    List<ElectLeadersRequest.Topic> topics =
        List.of(new ElectLeadersRequest.Topic(name, new int[] {choices.pickPartitionIndex(name)}));
    return choices.callAsClient(
        new ElectLeadersRequest(
            choices.pickCode(0, 0, 1), choices.isOneIn(4) ? null : topics, TIMEOUT_MS));
  }
}
