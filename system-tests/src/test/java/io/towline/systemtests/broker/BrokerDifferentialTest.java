package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the same requests to a stock broker and a Towline broker, and compares the replies. */
@Tag("smoke")
final class BrokerDifferentialTest {
  /** The replies in which Towline differs on purpose. */
  private static final Set<String> DELIBERATE_DIFFERENCES =
      Set.of(
          // Stock fails with UNKNOWN_SERVER_ERROR; Towline answers INVALID_REQUEST.
          "METADATA v12 neither id nor name",
          "METADATA v13 neither id nor name",
          // Stock gives a repeated batch a log append time, even if the topic does not use it.
          "PRODUCE v13 idempotent step 2",
          // Stock lists the built-in default as log.retention.hours, Towline as log.retention.ms.
          "DESCRIBE_CONFIGS v4 retention with synonyms");

  @Test
  void answersAsStockDoes(@TempDir Path directory) throws Exception {
    var stock =
        CompletableFuture.supplyAsync(() -> recordReplies(directory, Distribution.STOCK_4_4));
    Map<String, String> actual = recordReplies(directory, Distribution.TOWLINE);
    Map<String, String> expected = stock.join();
    List<String> differences =
        actual.keySet().stream()
            .filter(label ->
                actual.get(label).equals(expected.get(label))
                    == DELIBERATE_DIFFERENCES.contains(label))
            .map(label ->
                "%n%s%n  stock:   %s%n  towline: %s"
                    .formatted(label, expected.get(label), actual.get(label)))
            .toList();
    assertThat(actual).hasSizeGreaterThan(500);
    assertThat(differences).isEmpty();
  }

  private static Map<String, String> recordReplies(Path directory, Distribution distribution) {
    var builder =
        new ClusterBuilder(directory.resolve(distribution.toString()))
            .addControllers(1, distribution)
            .addBrokers(1, distribution)
            // The records' timestamps are fixed, and must not expire.
            .setProperty("log.retention.ms", "-1");
    try (Cluster cluster = builder.start()) {
      var transcript = new Transcript(cluster.getBrokers().getFirst());
      var creation =
          new CreateTopicsRequest(
              List.of(
                  ControlPlaneScenario.createTopic("empty", 1),
                  ControlPlaneScenario.createTopic("orders", 1)),
              10_000,
              false);
      var ids =
          transcript.send(creation, 7).topics().stream()
              .collect(
                  Collectors.toMap(
                      CreateTopicsResponse.Topic::name, CreateTopicsResponse.Topic::topicId));
      ids.forEach((name, id) -> transcript.nameTopic(id, name));
      var partitions =
          new ListOffsetsRequest.Topic(
              "orders",
              IntStream.range(0, 3)
                  .mapToObj(index ->
                      new ListOffsetsRequest.Partition(index, -1, ListOffsetsRequest.LATEST))
                  .toList());
      cluster.waitUntil(
          "the partitions' leader",
          () ->
              transcript
                  .send(new ListOffsetsRequest(-1, (byte) 0, List.of(partitions), 0), 5)
                  .topics()
                  .getFirst()
                  .partitions()
                  .stream()
                  .allMatch(partition -> partition.errorCode() == 0));
      new ControlPlaneScenario(transcript, ids.get("orders")).run();
      new DataPlaneScenario(transcript, ids.get("orders")).run();
      cluster.requireNoCrash();
      return transcript.getReplies();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
