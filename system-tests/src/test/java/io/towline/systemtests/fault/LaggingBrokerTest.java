package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.metadata.QuotaEntityPart;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Restarts a broker far behind the metadata log, and kills the leader during its snapshot download.
 * The records are client quotas; {@code -DlagRecordCount} sets their number.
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
            .setProperty("metadata.max.retention.bytes", "-1");
    try (Cluster cluster = builder.format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      long stopOffset = describeLeader(cluster).highWatermark();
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
          "the leader's metadata on the broker", () -> readQuotas(cluster).equals(expectedQuotas));
      assertThat(Node.parseOffset(cluster.findLeader().listMetadataFiles(".log").getFirst()))
          .as("start of the leader's log, which the broker could have replayed")
          .isZero();
      assertThat(Node.parseOffset(broker.listMetadataFiles(".log").getFirst()))
          .as("start of the broker's log")
          .isGreaterThan(stopOffset + LAG_RECORD_COUNT / 2);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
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

  /** Asks the controllers, since the cluster's own client needs the broker. */
  private static QuorumInfo describeLeader(Cluster cluster) throws Exception {
    try (var admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      return admin.describeMetadataQuorum().quorumInfo().get();
    }
  }

  private static Map<String, Double> readQuotas(Cluster cluster) throws Exception {
    return cluster
        .getAdmin()
        .describeClientQuotas(ClientQuotaFilter.all())
        .entities()
        .get()
        .entrySet()
        .stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().entries().get(ClientQuotaEntity.CLIENT_ID),
                entry -> entry.getValue().get(QUOTA_KEY)));
  }

  private static long measurePartialSnapshot(Node broker) throws IOException {
    return broker.listMetadataFiles(".part").stream()
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
