package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminWorkload;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.ProducerWorkload;
import io.towline.testkit.Security;
import io.towline.testkit.StockAuthorizerRefusals;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Replaces five stock controllers in place, one at a time, and rolls them back, while three stock
 * brokers serve producers and admin changes.
 */
class ControllerSwapTest {
  private static final NewTopic TOPIC =
      new NewTopic("shipments", 6, (short) 3).configs(Map.of("min.insync.replicas", "2"));
  private static final Predicate<Node> IS_STOCK = node -> node.getDistribution().isStock();
  private static final Predicate<Node> IS_TOWLINE = IS_STOCK.negate();
  private static final int FAULT_STEP_NODE_ID = 3;

  @TempDir Path directory;
  private Cluster cluster;
  private ProducerWorkload producer;
  private AdminWorkload changes;
  private StockAuthorizerRefusals refusals;
  private boolean isSecured;

  @ParameterizedTest(name = "swap {0} dynamicAndSecured={1}")
  @CsvSource({"STOCK_4_4, false", "STOCK_4_4, true", "STOCK_4_0, false", "STOCK_3_9, false"})
  void swapsEveryControllerAndRollsBack(Distribution stock, boolean dynamicAndSecured)
      throws Exception {
    startCluster(stock, dynamicAndSecured);
    for (Node node : cluster.getControllers()) {
      swapController(node, Distribution.TOWLINE);
      if (node.getId() == FAULT_STEP_NODE_ID) {
        for (Predicate<Node> kind : List.of(IS_STOCK, IS_TOWLINE)) {
          transferSnapshot(kind);
          killLeader(kind);
        }
      }
    }
    for (Node node : cluster.getControllers()) {
      swapController(node, stock);
    }

    producer.stop();
    // Every broker leads two partitions, so fencing any broker would have raised a leader epoch.
    assertThat(producer.verifyRecords()).as("leader epochs").containsExactly(0);
    changes.stopAndVerify();
    cluster.requireNoCrash();
    assertThat(cluster.findStockFaults()).isEmpty();
  }

  @AfterEach
  void stopCluster() throws Exception {
    for (AutoCloseable resource : Arrays.asList(changes, producer, cluster)) {
      if (resource != null) {
        resource.close();
      }
    }
  }

  private void startCluster(Distribution stock, boolean dynamicAndSecured) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(5, stock)
            .addBrokers(3, stock)
            .setProperty("metadata.log.max.record.bytes.between.snapshots", "10000");
    isSecured = dynamicAndSecured;
    cluster =
        (dynamicAndSecured ? builder.enableDynamicQuorum().enableSecurity() : builder).start();
    refusals = new StockAuthorizerRefusals(cluster);
    Map<String, String> client = cluster.buildClientProperties(Security.APPLICATION_USER);
    if (isSecured) {
      allowTopics(TOPIC.name());
      allowTopics("change-");
    }
    producer = ProducerWorkload.start(client, TOPIC);
    changes = AdminWorkload.start(cluster, Security.APPLICATION_USER);
  }

  /** Replaces one controller, then lets each kind that is present lead. */
  private void swapController(Node node, Distribution next) throws Exception {
    String configFile = node.getConfigFile().toString();
    if (!next.isStock()) {
      String report = runTowline("preflight", configFile).requireSuccess();
      // By the last node's turn, stock has written a snapshot to compare with.
      if (node.equals(cluster.getControllers().getLast())) {
        assertThat(report).contains("replay of the log have the same");
      }
    }
    cluster.waitUntil(
        "safe-to-stop " + node,
        () ->
            runTowline(
                        "quorum",
                        "safe-to-stop",
                        Integer.toString(node.getId()),
                        "--config",
                        configFile)
                    .exitStatus()
                == 0);
    // Each kind must open the other's directory after a crash as well as after a clean shutdown.
    if (node.getId() % 2 == 0) {
      node.kill();
      node.start(next);
    } else {
      node.swap(next);
    }
    cluster.waitUntilCaughtUp();
    Predicate<Node> leadingKind = IS_STOCK.test(cluster.findLeader()) ? IS_STOCK : IS_TOWLINE;
    for (Predicate<Node> kind : List.of(leadingKind, leadingKind.negate())) {
      if (cluster.getControllers().stream().anyMatch(kind)) {
        Leadership.moveTo(cluster, kind);
        verifyService();
      }
    }
  }

  private void killLeader(Predicate<Node> kind) throws Exception {
    Node leader = Leadership.moveTo(cluster, kind);
    leader.kill();
    verifyService();
    leader.start();
    cluster.waitUntilCaughtUp();
  }

  /**
   * Deletes the log of a follower of the other kind, which must then fetch the leader's snapshot.
   */
  private void transferSnapshot(Predicate<Node> leaderKind) throws Exception {
    Node leader = Leadership.moveTo(cluster, leaderKind);
    cluster.waitUntil(
        "a snapshot on " + leader,
        () ->
            leader.listMetadataFiles(".checkpoint").stream()
                .anyMatch(file -> Node.parseOffset(file) > 0));
    Node follower =
        cluster.getControllers().stream().filter(leaderKind.negate()).findFirst().orElseThrow();
    follower.terminate();
    // quorum-state goes too: stock can halt if it remembers a leader but has no voter set. Losing
    // the vote is safe here, since every voter follows the leader of this epoch.
    for (Path file : follower.listMetadataFiles("")) {
      Files.delete(file);
    }
    follower.start();
    cluster.waitUntilCaughtUp();
    assertThat(cluster.findLeader()).matches(leaderKind);
    assertThat(Node.parseOffset(follower.listMetadataFiles(".log").getFirst()))
        .as("log start of " + follower)
        .isPositive();
    // The follower leads, so that the final checks cover the state that it took from the snapshot.
    Leadership.moveTo(cluster, follower::equals);
    verifyService();
  }

  private void verifyService() {
    producer.waitForProgress(100);
    changes.waitForProgress(3);
    if (isSecured) {
      try (Admin admin =
          Admin.create(Map.copyOf(cluster.buildClientProperties(Security.APPLICATION_USER)))) {
        var topic = new NewTopic("payroll", 1, (short) 1);
        assertThatThrownBy(() ->
                refusals.applyChange(
                    topic.name(), () -> admin.createTopics(List.of(topic)).all().get()))
            .hasCauseInstanceOf(TopicAuthorizationException.class);
      }
    }
  }

  private ChildProcess.Result runTowline(String command, String... arguments) {
    return ChildProcess.run(Distribution.TOWLINE.createCommand(command, arguments), directory);
  }

  private void allowTopics(String prefix) throws Exception {
    var pattern = new ResourcePattern(ResourceType.TOPIC, prefix, PatternType.PREFIXED);
    var entry =
        new AccessControlEntry(
            "User:" + Security.APPLICATION_USER, "*", AclOperation.ALL, AclPermissionType.ALLOW);
    cluster.createAcls(List.of(new AclBinding(pattern, entry)));
  }
}
