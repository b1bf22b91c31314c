package io.towline.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

// journal/bugs/network/N-428-failed-authorizer-start.md
class SlowAuthorizerStartTest {
  private static final String FILE_VARIABLE = "POLICY_FILE";

  /** Six heartbeat intervals of stock, in any of which the broker could ask to be unfenced. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(12);

  /** It is ready once its file exists. */
  public static final class FileAuthorizer extends StandardAuthorizer {
    @Override
    public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo server) {
      return Map.of(
          server.interBrokerEndpoint(),
          CompletableFuture.runAsync(() -> {
            while (!Files.exists(Path.of(System.getenv(FILE_VARIABLE)))) {
              LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            }
          }));
    }
  }

  /** Its inter-broker listener is ready once it has listed the topics through the other one. */
  public static final class SelfReadingAuthorizer extends StandardAuthorizer {
    @Override
    public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo server) {
      Endpoint early =
          server.endpoints().stream()
              .filter(endpoint -> endpoint.listener().equals("EARLY"))
              .findAny()
              .orElseThrow();
      return Map.of(
          early,
          CompletableFuture.completedFuture(null),
          server.interBrokerEndpoint(),
          CompletableFuture.runAsync(
              () -> {
                try (Admin admin =
                    Admin.create(Map.of("bootstrap.servers", early.host() + ":" + early.port()))) {
                  admin.listTopics().names().toCompletionStage().toCompletableFuture().join();
                }
              },
              // Unlike the common pool, a new thread inherits the plug-in's context class loader.
              task -> Thread.ofPlatform().daemon().start(task)));
    }
  }

  // journal/bugs/network/N-622-authorizer-reads-own-broker.md
  @Test
  void brokerStartsIfItsAuthorizerReadsThroughAnEarlyListener(@TempDir Path directory)
      throws Exception {
    try (PortBlock ports = PortBlock.reserve();
        Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .start()) {
      Node broker = cluster.getBrokers().getFirst();
      Path classPath = Distribution.getOutputDirectory("system-tests").resolve("test-classes");
      String listeners =
          "BROKER://%s,EARLY://%s:%d"
              .formatted(broker.getAddress(), PortBlock.HOST, ports.getPort(0));
      broker.terminate();
      broker.setProperty("listeners", listeners);
      broker.setProperty("advertised.listeners", listeners);
      broker.setProperty(
          "listener.security.protocol.map",
          "CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT,EARLY:PLAINTEXT");
      broker.setProperty("authorizer.class.name", SelfReadingAuthorizer.class.getName());
      broker.setProperty("super.users", "User:ANONYMOUS");
      broker.setCommandEditor(
          command -> command.environment().put("CLASSPATH", classPath.toString()));

      broker.start();

      cluster.waitUntil("an unfenced broker", () -> !isFenced(cluster, broker));
    }
  }

  @Test
  void brokerStaysFencedUntilItsAuthorizerHasStarted(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.TOWLINE)
            .start()) {
      Node broker = cluster.getBrokers().getLast();
      Path policyFile = directory.resolve("policy");
      Path classPath = Distribution.getOutputDirectory("system-tests").resolve("test-classes");
      broker.terminate();
      cluster.waitUntil("a fenced broker", () -> isFenced(cluster, broker));
      broker.setProperty("authorizer.class.name", FileAuthorizer.class.getName());
      broker.setProperty("super.users", "User:ANONYMOUS");
      broker.setCommandEditor(command ->
          command
              .environment()
              .putAll(
                  Map.of("CLASSPATH", classPath.toString(), FILE_VARIABLE, policyFile.toString())));

      broker.start();
      Thread.sleep(OBSERVATION_TIME);
      assertThat(isFenced(cluster, broker)).isTrue();

      Files.createFile(policyFile);
      cluster.waitUntil("an unfenced broker", () -> !isFenced(cluster, broker));
    }
  }

  private static boolean isFenced(Cluster cluster, Node broker) throws Exception {
    var options = new DescribeClusterOptions().includeFencedBrokers(true);
    return cluster.getAdmin().describeCluster(options).nodes().get().stream()
        .anyMatch(node -> node.id() == broker.getId() && node.isFenced());
  }
}
