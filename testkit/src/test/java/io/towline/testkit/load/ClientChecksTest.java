package io.towline.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.history.Event.Failure;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks that the clients make while they record: values, and catching up after the faults. */
class ClientChecksTest {
  private static final TopicPartition PARTITION = new TopicPartition("plain", 0);

  @ParameterizedTest
  @CsvSource({"value,value,0", ",,0", "value,other,1", "value,,1", ",value,1", ",'',1"})
  void reportsValueThatDiffersFromTheSentOne(
      String sent, String received, int expectedFailureCount, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("history.jsonl");
    try (var history = new HistoryWriter(file)) {
      DataTopics.recordPoll("tail", createPoll(sent, received), history);
    }

    assertThat(History.read(file).selectEvents(Failure.class)).hasSize(expectedFailureCount);
  }

  @Test
  void waitsForLaggingAndRemovedVoters() {
    Set<Integer> ids = Set.of(1, 2);

    assertThat(CatchUpConditions.haveVotersReached(10, ids, Map.of(1, 11L, 2, 10L))).isTrue();
    assertThat(CatchUpConditions.haveVotersReached(10, ids, Map.of(1, 11L, 2, 9L))).isFalse();
    assertThat(CatchUpConditions.haveVotersReached(10, ids, Map.of(1, 11L))).isFalse();
  }

  @Test
  void waitsForLaggingReplicaAndRunningReassignment() {
    assertThat(CatchUpConditions.isFullyReplicated(createPartition(3, 3))).isTrue();
    assertThat(CatchUpConditions.isFullyReplicated(createPartition(3, 2))).isFalse();
    assertThat(CatchUpConditions.isFullyReplicated(createPartition(4, 3))).isFalse();
  }

  @Test
  void waitsForGroupThatHasNotReadToTheEnd() {
    var group = new GroupProgress("classic");
    assertThat(group.hasRead(PARTITION, 1)).isFalse();

    group.addRecords(createPoll("value", "value"));

    assertThat(group.hasRead(PARTITION, 1)).isTrue();
    assertThat(group.hasRead(PARTITION, 2)).isFalse();
  }

  private static ConsumerRecords<String, String> createPoll(String sent, String received) {
    var record = new ConsumerRecord<>(PARTITION.topic(), PARTITION.partition(), 0, "key", received);
    record.headers().add(DataTopics.createIdHeader(0, 0, sent));
    return new ConsumerRecords<>(
        Map.of(PARTITION, List.of(record)), Map.of(PARTITION, new OffsetAndMetadata(1)));
  }

  private static TopicPartitionInfo createPartition(int replicaCount, int isrSize) {
    List<Node> replicas =
        IntStream.range(0, replicaCount).mapToObj(id -> new Node(id, "localhost", 0)).toList();
    return new TopicPartitionInfo(0, replicas.getFirst(), replicas, replicas.subList(0, isrSize));
  }
}
