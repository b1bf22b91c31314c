package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each client produces with every codec that it has, and consumes in a group under faults. */
class ClientMatrixTest {
  private static final String PREFIX = "value-";

  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @EnumSource(ClientProgram.class)
  void consumesEverythingThroughRebalancesAndACoordinatorKill(ClientProgram client)
      throws Exception {
    client.requireInstalled();
    try (Cluster cluster = GroupFixture.describeCluster(directory).start()) {
      var group = GroupFixture.create(cluster, "shipments");
      List<String> expectedOnce = produceWithEveryCodec(client, group);
      assertThat(readStoredCodecs(group)).containsAll(client.getCodecs());

      try (ChildProcess first = startConsumer(client, group, "first");
          ChildProcess second = startSecondConsumer(client, group)) {
        List<String> shared = group.sendValues(PREFIX + "shared");
        expectedOnce.addAll(shared);
        group.waitUntilCommitted();
        assertThat(readValues(first)).containsAnyElementsOf(shared);
        assertThat(readValues(second)).containsAnyElementsOf(shared);

        group.findCoordinator().kill();
        List<String> duringFailover = group.sendValues(PREFIX + "failover");
        group.waitUntilCommitted();

        second.requireAlive();
        second.sendSignal("KILL");
        group.waitUntilBalanced(1);
        expectedOnce.addAll(group.sendValues(PREFIX + "alone"));
        group.waitUntilCommitted();

        // Only what arrives during a fault may be delivered before its offset can be committed.
        var consumed = new ArrayList<>(readValues(first));
        consumed.addAll(readValues(second));
        assertThat(consumed).containsAll(duringFailover);
        consumed.removeAll(duringFailover);
        assertThat(consumed).containsExactlyInAnyOrderElementsOf(expectedOnce);
      }
    }
  }

  private List<String> produceWithEveryCodec(ClientProgram client, GroupFixture group)
      throws IOException {
    var produced = new ArrayList<String>();
    for (Compression codec : client.getCodecs()) {
      // Clients send a batch uncompressed unless compression shrinks it.
      List<String> values =
          IntStream.range(0, 100)
              .mapToObj(index -> PREFIX + codec + index + "x".repeat(100))
              .toList();
      Path input = Files.write(directory.resolve(codec + ".txt"), values);
      ChildProcess.run(
              client
                  .createProducer(group.cluster().getBootstrapServers(), group.name(), codec)
                  .redirectInput(input.toFile()),
              directory)
          .requireSuccess();
      produced.addAll(values);
    }
    return produced;
  }

  private static Set<Compression> readStoredCodecs(GroupFixture group) throws IOException {
    List<FetchRequest.Partition> partitions =
        IntStream.range(0, GroupFixture.PARTITION_COUNT)
            .mapToObj(index ->
                new FetchRequestBuilder.Partition()
                    .setPartition(index)
                    .setPartitionMaxBytes(1 << 20)
                    .build())
            .toList();
    FetchRequest request =
        new FetchRequestBuilder()
            .setTopics(
                List.of(
                    new FetchRequestBuilder.Topic()
                        .setTopic(group.name())
                        .setPartitions(partitions)
                        .build()))
            .build();
    var codecs = EnumSet.noneOf(Compression.class);
    for (Node broker : group.cluster().getBrokers()) {
      try (var connection = new WireConnection(broker)) {
        for (var partition : connection.send(request, 12).responses().getFirst().partitions()) {
          RecordBatch.split(partition.records().toBuffer())
              .forEach(batch -> codecs.add(batch.compression()));
        }
      }
    }
    return codecs;
  }

  /** Waits for the first consumer to commit everything, then for the group to include a second. */
  private ChildProcess startSecondConsumer(ClientProgram client, GroupFixture group) {
    group.waitUntilCommitted();
    ChildProcess second = startConsumer(client, group, "second");
    group.waitUntilBalanced(2);
    return second;
  }

  private ChildProcess startConsumer(ClientProgram client, GroupFixture group, String label) {
    return ChildProcess.start(
        client.createConsumer(group.cluster().getBootstrapServers(), group.name(), group.name()),
        directory.resolve(label + "-consumer.log"));
  }

  private static List<String> readValues(ChildProcess consumer) {
    return consumer.readOutput().lines().filter(line -> line.startsWith(PREFIX)).toList();
  }
}
