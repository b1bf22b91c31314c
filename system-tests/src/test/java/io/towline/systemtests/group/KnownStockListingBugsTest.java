package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStockListingBugsTest {
  private static final int FORMER_ID = 101;
  private static final int SUCCESSOR_ID = 102;

  // journal/bugs/transactions/T-078-stock-hides-transactions.md
  @Test
  void formerCoordinatorListsATransactionThatBrokersMayNotDescribe(@TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.STOCK_4_4)
                .enableSecurity()
                .setProperty("super.users", "")
                .setProperty("allow.everyone.if.no.acl.found", "true")
                .setProperty("min.insync.replicas", "1")
                .setProperty("transaction.state.log.num.partitions", "1")
                .setProperty("transaction.state.log.min.isr", "1")
                .start();
        Admin admin =
            Admin.create(Map.copyOf(cluster.buildClientProperties(Security.APPLICATION_USER)))) {
      var pattern =
          new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "private", PatternType.LITERAL);
      var entry =
          new AccessControlEntry(
              "User:" + Security.APPLICATION_USER, "*", AclOperation.ALL, AclPermissionType.ALLOW);
      cluster.createAcls(List.of(new AclBinding(pattern, entry)));
      var topic = new NewTopic(TransactionCoordinator.TOPIC, Map.of(0, List.of(FORMER_ID)));
      cluster.createTopics(topic);
      admin.fenceProducers(List.of("private", "public")).all().get();
      assertThat(listShare(admin, FORMER_ID)).contains("private", "public");

      AdminOperations.reassignPartition(
          admin, TransactionCoordinator.TOPIC, 0, List.of(SUCCESSOR_ID));
      cluster.waitUntil("the move", () -> listShare(admin, SUCCESSOR_ID).contains("private"));
      // Otherwise the former coordinator may still list its own state.
      cluster.waitUntilBrokersCaughtUp();
      List<String> share = listShare(admin, FORMER_ID);

      assertThat(share).as("the listing is within the overlap period").contains("public");
      assertThatThrownBy(() -> assertThat(share).contains("private"))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static List<String> listShare(Admin admin, int brokerId) throws Exception {
    return admin.listTransactions().byBrokerId().get().get(brokerId).get().stream()
        .map(TransactionListing::transactionalId)
        .toList();
  }
}
