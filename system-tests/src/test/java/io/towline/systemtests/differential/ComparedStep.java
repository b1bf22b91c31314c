package io.towline.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The results of one call on both controllers, and the intended differences between them. */
final class ComparedStep {
  /** One partition before the call, and after it on each controller. */
  record Outcome(
      String topicName, int index, Partition before, Partition stock, Partition towline) {}

  final Call call;
  final MetadataImage before;
  final MetadataImage stockImage;
  final MetadataImage towlineImage;

  /** Stock's response, until an intended difference replaces it. */
  Response expectedResponse;

  private final Set<Outcome> differences = new LinkedHashSet<>();

  ComparedStep(
      Call call,
      MetadataImage before,
      MetadataImage stockImage,
      MetadataImage towlineImage,
      Response stockResponse) {
    this.call = call;
    this.before = before;
    this.stockImage = stockImage;
    this.towlineImage = towlineImage;
    expectedResponse = stockResponse;
  }

  /** Returns the partitions that all three images have, and that have no difference so far. */
  List<Outcome> listOutcomes() {
    var outcomes = new ArrayList<Outcome>();
    for (Topic topic : before.getTopics()) {
      Topic towlineTopic = towlineImage.getTopic(topic.name());
      for (int index = 0; index < topic.partitionCount() && towlineTopic != null; index++) {
        Partition stock = stockImage.getPartition(topic.id(), index);
        Partition towline = towlineTopic.getPartition(index);
        if (stock != null && towline != null) {
          outcomes.add(
              new Outcome(topic.name(), index, topic.requirePartition(index), stock, towline));
        }
      }
    }
    outcomes.removeAll(differences);
    return outcomes;
  }

  Outcome getOutcome(String topicName, int index) {
    return listOutcomes().stream()
        .filter(outcome -> outcome.topicName().equals(topicName) && outcome.index() == index)
        .findFirst()
        .orElseThrow();
  }

  /** Requires Towline's partition to be {@code expected} instead of stock's. */
  void requirePartition(Outcome outcome, Partition expected) {
    assertThat(printPartition(outcome.towline()))
        .as("%s after %s", outcome, call)
        .isEqualTo(printPartition(expected));
    recordDifference(outcome);
  }

  /** Exempts a partition, whose state the caller has asserted, from the comparison with stock. */
  void recordDifference(Outcome outcome) {
    if (!printPartition(outcome.towline()).equals(printPartition(outcome.stock()))) {
      differences.add(outcome);
    }
  }

  boolean hasDifference(String topicName, int index) {
    return differences.stream()
        .anyMatch(outcome -> outcome.topicName().equals(topicName) && outcome.index() == index);
  }

  List<String> listDifferingTopics() {
    return differences.stream().map(Outcome::topicName).distinct().toList();
  }

  static Partition copyPartition(
      Partition source, int[] elr, int[] lastKnownElr, int partitionEpoch) {
    return new Partition(
        source.replicas(),
        source.directories(),
        source.isr(),
        source.removingReplicas(),
        source.addingReplicas(),
        elr,
        lastKnownElr,
        source.leader(),
        source.leaderRecoveryState(),
        source.leaderEpoch(),
        partitionEpoch);
  }

  private static String printPartition(Partition partition) {
    return CanonicalText.createMasking(Map.of()).print(partition.toRecord(Uuid.ZERO, 0));
  }
}
