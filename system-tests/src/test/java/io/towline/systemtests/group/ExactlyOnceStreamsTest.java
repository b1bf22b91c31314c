package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills brokers and the application while Kafka Streams counts with {@code exactly_once_v2}. */
class ExactlyOnceStreamsTest {
  @TempDir Path directory;
  private final Map<String, List<String>> expectedCounts = new HashMap<>();

  @Test
  void emitsEachCountOnceThroughKills() throws Exception {
    try (Cluster cluster = GroupFixture.describeCluster(directory).start()) {
      var input = GroupFixture.create(cluster, CountingApplication.INPUT_TOPIC);
      var output = GroupFixture.create(cluster, CountingApplication.OUTPUT_TOPIC);
      try (ChildProcess application = startApplication(cluster, "first")) {
        for (Node broker : cluster.getBrokers()) {
          sendUntilCommit(input, application);
          broker.kill();
          sendUntilCommit(input, application);
          broker.start();
          cluster.waitUntil(
              "full ISRs",
              () ->
                  cluster
                      .getAdmin()
                      .describeTopics(
                          cluster
                              .getAdmin()
                              .listTopics(new ListTopicsOptions().listInternal(true))
                              .names()
                              .get())
                      .allTopicNames()
                      .get()
                      .values()
                      .stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .allMatch(partition -> partition.isr().size() == 3));
        }
        sendUntilCommit(input, application);
        application.sendSignal("KILL");
      }
      try (ChildProcess application = startApplication(cluster, "second")) {
        sendUntilCommit(input, application);
        input.waitUntilCommitted();
        int expectedSize = expectedCounts.values().stream().mapToInt(List::size).sum();
        cluster.waitUntil("all counts", () -> output.readCommittedRecords().size() >= expectedSize);
        assertThat(
                output.readCommittedRecords().stream()
                    .collect(
                        Collectors.groupingBy(
                            ConsumerRecord::key,
                            Collectors.mapping(ConsumerRecord::value, Collectors.toList()))))
            .isEqualTo(expectedCounts);
      }
    }
  }

  /**
   * Keeps sending until the application has committed input of this call, so that it is busy on
   * return.
   */
  private void sendUntilCommit(GroupFixture input, ChildProcess application) {
    long sentCount = expectedCounts.values().stream().mapToLong(List::size).sum();
    input
        .cluster()
        .waitUntil(
            "a commit of the application",
            () -> {
              assertThat(application.isAlive()).as(application::readOutput).isTrue();
              for (String word : input.sendValues("word")) {
                List<String> counts = expectedCounts.computeIfAbsent(word, _ -> new ArrayList<>());
                counts.add(Integer.toString(counts.size() + 1));
              }
              return input.readCommittedOffsets().values().stream().mapToLong(Long::longValue).sum()
                  > sentCount;
            });
  }

  private ChildProcess startApplication(Cluster cluster, String label) {
    return ChildProcess.start(
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-cp",
            System.getProperty("java.class.path"),
            CountingApplication.class.getName(),
            cluster.getBootstrapServers(),
            directory.resolve(label).toString()),
        directory.resolve(label + ".log"));
  }
}
