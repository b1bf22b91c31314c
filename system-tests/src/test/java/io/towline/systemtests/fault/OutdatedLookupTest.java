package io.towline.systemtests.fault;

import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import io.towline.testkit.fault.ProxyNetwork;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** FindCoordinator on a broker that coordinates nothing and reaches no controller. */
@NeedsCompiler
class OutdatedLookupTest {
  private static final int FORMER_ID = 101;
  private static final int SUCCESSOR_ID = 102;
  private static final int OUTDATED_ID = 103;
  private static final int CONNECTION_CLOSED = -2;
  private static final byte GROUP = 0;
  private static final byte TRANSACTION = 1;

  /** The key that a broker describes to probe partition 0 of 1. */
  private static final String PROBE_KEY = Character.toString(1);

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void namesOnlyACoordinatorThatConfirmsItsRole(
      boolean hasAuthorizer, boolean isProbeDenied, @TempDir Path directory) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .setProperty("offsets.topic.num.partitions", "1")
                .setProperty("transaction.state.log.num.partitions", "1")
                .setProperty("offsets.topic.replication.factor", "2")
                .setProperty("transaction.state.log.replication.factor", "2")
                // A busy machine must not move a coordinator.
                .disableBrokerTimeouts()
                .setProperty("broker.heartbeat.interval.ms", "300")
                .setProperty("auto.leader.rebalance.enable", "false")
                .setProperty(
                    "authorizer.class.name",
                    hasAuthorizer ? "org.apache.kafka.metadata.authorizer.StandardAuthorizer" : "")
                .setProperty("allow.everyone.if.no.acl.found", "true")
                .format();
        var network = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      Node controller = cluster.getControllers().getFirst();
      Node former = cluster.getNode(FORMER_ID);
      Node outdated = cluster.getNode(OUTDATED_ID);
      Admin admin = cluster.getAdmin();
      if (isProbeDenied) {
        for (ResourceType type : List.of(ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
          var pattern = new ResourcePattern(type, PROBE_KEY, PatternType.LITERAL);
          var entry =
              new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY);
          cluster.createAcls(List.of(new AclBinding(pattern, entry)));
        }
      }
      Map<Integer, List<Integer>> assignment = Map.of(0, List.of(FORMER_ID, SUCCESSOR_ID));
      for (String topic : List.of(GroupCoordinator.TOPIC, TransactionCoordinator.TOPIC)) {
        cluster.createTopics(new NewTopic(topic, assignment));
      }
      cluster.waitUntil("both topics", () -> findCoordinatorId(outdated, TRANSACTION) == FORMER_ID);
      AdminOperations.reassignPartition(
          admin, GroupCoordinator.TOPIC, 0, List.of(SUCCESSOR_ID, FORMER_ID));
      network.addImpairment(
          new ProxyNetwork.Impairment(
              Set.of(new ProxyNetwork.Link(controller, outdated)), Optional.empty()));
      try (var connection = new WireConnection(former)) {
        // A preferred election of all partitions.
        connection.send(new ElectLeadersRequest((byte) 0, null, 30_000), 1);
      }
      cluster.waitUntil("the move", () -> findCoordinatorId(former, GROUP) == SUCCESSOR_ID);
      controller.pause();

      cluster.waitUntil(
          "a closed connection", () -> findCoordinatorId(outdated, GROUP) == CONNECTION_CLOSED);

      cluster.waitUntil(
          "the unmoved coordinator without a quorum",
          () -> findCoordinatorId(outdated, TRANSACTION) == FORMER_ID);
      cluster.waitUntil(
          "the successor without a quorum", () -> findCoordinatorId(former, GROUP) == SUCCESSOR_ID);
    }
  }

  private static int findCoordinatorId(Node broker, byte keyType) throws IOException {
    try (var connection = new WireConnection(broker)) {
      return connection.send(new FindCoordinatorRequest("key", keyType, List.of()), 2).nodeId();
    } catch (EOFException _) {
      return CONNECTION_CLOSED;
    }
  }
}
