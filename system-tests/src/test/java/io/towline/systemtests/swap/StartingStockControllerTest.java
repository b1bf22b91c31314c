package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Leadership;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.StockAuthorizerRefusals;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shows M-990 in a cluster of stock nodes only, and the limits of its exemption. */
class StartingStockControllerTest {
  private static final String TOPIC = "payroll";

  @TempDir Path directory;

  @Test
  void exemptsOnlyTheErrorsThatStockHasLogged() throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(2, Distribution.STOCK_4_4)
                .addBrokers(1, Distribution.STOCK_4_4)
                .enableSecurity()
                .start();
        Admin admin =
            Admin.create(Map.copyOf(cluster.buildClientProperties(Security.APPLICATION_USER)))) {
      var refusals = new StockAuthorizerRefusals(cluster);
      StockAuthorizerRefusals.Change<Boolean> creation =
          () -> {
            AdminOperations.applyChange(
                () -> admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all());
            return true;
          };
      Leadership.waitForStockReplay(cluster);
      // The broker caches the controller that has answered.
      assertThatThrownBy(creation::apply).hasCauseInstanceOf(TopicAuthorizationException.class);
      Node leader = cluster.findLeader();
      cluster.getControllers().forEach(Node::kill);
      // Without a quorum, it learns no high watermark and loads no ACL.
      leader.start();
      cluster.waitForLogText(leader, "Kafka Server started");
      // Expected to fail: journal/bugs/migration/M-990-starting-stock-controller-refuses.md
      assertThatThrownBy(creation::apply).hasCauseInstanceOf(UnknownServerException.class);
      assertThat(refusals.countRefusals(TOPIC)).isOne();
      assertThat(countAttempts(refusals, TOPIC)).as("with one logged refusal").isEqualTo(2);
      assertThat(countAttempts(refusals, TOPIC)).as("after its exemption").isOne();
      assertThat(countAttempts(refusals, "pay")).as("for another topic").isOne();

      var exempted =
          new FutureTask<>(() -> new StockAuthorizerRefusals(cluster).applyChange(TOPIC, creation));
      Thread.ofVirtual().start(exempted);
      cluster.waitUntil("a second refusal", () -> refusals.countRefusals(TOPIC) > 1);
      cluster.getControllers().stream().filter(node -> !node.isStarted()).forEach(Node::start);
      assertThatThrownBy(exempted::get).hasRootCauseInstanceOf(TopicAuthorizationException.class);
    }
  }

  /** Returns how often {@code refusals} runs a change that fails without a log entry. */
  private static int countAttempts(StockAuthorizerRefusals refusals, String topic) {
    var attemptCount = new AtomicInteger();
    assertThatThrownBy(() ->
            refusals.applyChange(
                topic,
                () -> {
                  attemptCount.incrementAndGet();
                  throw new ExecutionException(new UnknownServerException());
                }))
        .hasCauseInstanceOf(UnknownServerException.class);
    return attemptCount.get();
  }
}
