package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.systemtests.differential.MetadataFiles;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Restarts a broker far behind the metadata log, and kills the leader during its snapshot download.
 * It misses {@link MetadataChanges} and as many quota records as {@code -DlagRecordCount} sets.
 */
@NeedsCompiler
class LaggingBrokerTest {
  private static final int LAG_RECORD_COUNT = Integer.getInteger("lagRecordCount", 1_000_000);
  private static final int RECORDS_PER_REQUEST = 5000;
  private static final String QUOTA_KEY = "producer_byte_rate";

  /** Long names make a snapshot of 20 MB, which exceeds the largest chunk of 8 MiB. */
  private static final int LONG_NAME_COUNT = 2000;

  private static final int LONG_NAME_LENGTH = 10_000;

  /** About 10 MB/s, so that the test sees the download while it is incomplete. */
  private static final Duration LINK_DELAY = Duration.ofMillis(1);

  @TempDir Path directory;

  private final Map<String, Double> expectedQuotas = new HashMap<>();
  private int requestCount;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void catchesUpFromSnapshotInChunksAcrossLeaderChange(Distribution distribution) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(3, Distribution.TOWLINE)
            .addBrokers(1, distribution)
            .addBrokers(2, Distribution.TOWLINE)
            .setProperty(
                "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
            .setProperty("super.users", "User:ANONYMOUS")
            .setProperty("metadata.max.retention.bytes", "-1");
    try (Cluster cluster = builder.format();
        var network = new ProxyNetwork(cluster)) {
      Node broker = cluster.getBrokers().getFirst();
      // A stock broker must register last, because no Towline broker joins it.
      cluster.getNodes().stream().filter(node -> !node.equals(broker)).forEach(Node::start);
      cluster.waitUntilServing();
      broker.start();
      cluster.waitUntilServing();
      var changes = new MetadataChanges(cluster);
      changes.createInitialState();
      broker.terminate();
      long stopOffset = describeLeader(cluster).highWatermark();
      cluster.getNode(103).terminate();
      changes.changeState();
      buildLag(cluster);
      assertThat(describeLeader(cluster).highWatermark())
          .isGreaterThan(stopOffset + LAG_RECORD_COUNT);

      Set<ProxyNetwork.Link> links =
          cluster.getControllers().stream()
              .map(controller -> new ProxyNetwork.Link(controller, broker))
              .collect(Collectors.toSet());
      var slowLinks = new ProxyNetwork.Impairment(links, Optional.of(LINK_DELAY));
      network.addImpairment(slowLinks);
      Node leader = cluster.getNode(describeLeader(cluster).leaderId());
      // The broker's own snapshots show all the metadata that it holds in memory.
      broker.setProperty("metadata.log.max.snapshot.interval.ms", "2000");
      broker.start();
      cluster.waitUntil("the first chunk", () -> measurePartialSnapshot(broker) > 0);
      var heldLinks = new ProxyNetwork.Impairment(links, Optional.empty());
      network.addImpairment(heldLinks);
      assertThat(measurePartialSnapshot(broker))
          .isBetween(1L, (long) LONG_NAME_COUNT * LONG_NAME_LENGTH);
      setQuotas(cluster, List.of("during-download"));
      leader.kill();
      network.removeImpairment(heldLinks);
      network.removeImpairment(slowLinks);
      cluster.waitUntil(
          "the broker to listen",
          () -> {
            setQuotas(cluster, List.of("after-failover-" + requestCount));
            new WireConnection(broker).close();
            return true;
          });
      cluster.waitUntilServing();

      cluster.waitUntil(
          "the acknowledged quotas on the broker", () -> readQuotas(broker).equals(expectedQuotas));
      compareMetadata(cluster, broker, stopOffset);
      assertThat(Node.parseOffset(cluster.findLeader().listMetadataFiles(".log").getFirst()))
          .as("start of the leader's log, which the broker could have replayed")
          .isZero();
      assertThat(Node.parseOffset(broker.listMetadataFiles(".log").getFirst()))
          .as("start of the broker's log")
          .isGreaterThan(stopOffset + LAG_RECORD_COUNT / 2);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  /** Compares a snapshot of the broker's state with stock's replay of the leader's whole log. */
  private static void compareMetadata(Cluster cluster, Node broker, long stopOffset)
      throws Exception {
    QuorumInfo quorum = describeLeader(cluster);
    Node leader = cluster.getNode(quorum.leaderId());
    Path snapshot =
        Waits.retryUntilSuccess(
            "a snapshot after offset " + quorum.highWatermark(),
            () ->
                broker.listMetadataFiles(".checkpoint").stream()
                    .filter(file -> Node.parseOffset(file) > quorum.highWatermark())
                    .findFirst()
                    .orElseThrow());
    broker.kill();
    List<String> brokerState = MetadataFiles.loadSnapshot(snapshot);
    assertThat(leader.listMetadataFiles(".checkpoint"))
        .as("snapshots that the broker could have downloaded")
        .noneMatch(file -> Node.parseOffset(file) == Node.parseOffset(snapshot));
    cluster.waitUntilCaughtUp();
    assertThat(
            listDifferences(
                brokerState, MetadataFiles.replayLog(leader, Node.parseOffset(snapshot))))
        .isEmpty();
    assertThat(listDifferences(brokerState, MetadataFiles.replayLog(leader, stopOffset)))
        .as("differences that the comparison finds if the broker does not catch up")
        .map(line -> line.substring(0, line.indexOf('(')))
        .contains(
            "TopicRecord",
            "PartitionRecord",
            "ConfigRecord",
            "AccessControlEntryRecord",
            "ClientQuotaRecord",
            "UserScramCredentialRecord",
            "RegisterBrokerRecord",
            "FeatureLevelRecord",
            "ProducerIdsRecord");
  }

  /** Returns the lines that only one of the states has. */
  private static List<String> listDifferences(List<String> first, List<String> second) {
    Set<String> common = new HashSet<>(first);
    common.retainAll(new HashSet<>(second));
    return Stream.concat(first.stream(), second.stream())
        .filter(line -> !common.contains(line))
        .toList();
  }

  private void buildLag(Cluster cluster) {
    for (int index = 0; index < LONG_NAME_COUNT; index += 100) {
      setQuotas(
          cluster,
          IntStream.range(index, index + 100)
              .mapToObj(i -> "x".repeat(LONG_NAME_LENGTH) + i)
              .toList());
    }
    List<String> clientIds =
        IntStream.range(0, RECORDS_PER_REQUEST).mapToObj(i -> "client-" + i).toList();
    for (int recordCount = 0; recordCount < LAG_RECORD_COUNT; recordCount += clientIds.size()) {
      setQuotas(cluster, clientIds);
    }
  }

  /** Commits a new value for each client, with one record each. */
  private void setQuotas(Cluster cluster, List<String> clientIds) {
    double value = ++requestCount;
    var operations = List.of(new AlterClientQuotasRequest.Operation(QUOTA_KEY, value, false));
    var request =
        new AlterClientQuotasRequest(
            clientIds.stream()
                .map(id ->
                    new AlterClientQuotasRequest.Entry(
                        List.of(new QuotaEntityPart(ClientQuotaEntity.CLIENT_ID, id)), operations))
                .toList(),
            false);
    cluster.waitUntil(
        "the commit of request " + requestCount,
        () ->
            cluster.getControllers().stream()
                .filter(Node::isStarted)
                .anyMatch(node -> tryCommit(node, request)));
    clientIds.forEach(id -> expectedQuotas.put(id, value));
  }

  private static boolean tryCommit(Node controller, AlterClientQuotasRequest request) {
    try (var connection = new WireConnection(controller)) {
      return connection.send(request, 1).entries().stream()
          .allMatch(entry -> entry.errorCode() == ErrorCode.NONE.code());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asks the controllers, since the cluster's own client may wait for the lagging broker. */
  private static QuorumInfo describeLeader(Cluster cluster) throws Exception {
    try (var admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      return admin.describeMetadataQuorum().quorumInfo().get();
    }
  }

  private static Map<String, Double> readQuotas(Node broker) throws IOException {
    try (var connection = new WireConnection(broker)) {
      var response = connection.send(new DescribeClientQuotasRequest(List.of(), false), 1);
      return Objects.requireNonNull(response.entries()).stream()
          .filter(entry -> entry.values().getFirst().key().equals(QUOTA_KEY))
          .collect(
              Collectors.toMap(
                  entry -> entry.entity().getFirst().entityName(),
                  entry -> entry.values().getFirst().value()));
    }
  }

  private static long measurePartialSnapshot(Node broker) throws IOException {
    return broker.listMetadataFiles(".part").stream()
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
