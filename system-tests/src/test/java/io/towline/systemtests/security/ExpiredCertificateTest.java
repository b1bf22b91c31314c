package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A certificate is rotated dynamically, and the one in the properties file then expires. */
class ExpiredCertificateTest {
  private static final String KEY = "listener.name.controller.ssl.keystore.location";

  @TempDir Path directory;

  @Test
  void everyNodeRestartsWithItsDynamicKeyStore() throws Exception {
    try (Cluster cluster = startCluster(2, Distribution.TOWLINE)) {
      for (Node node : cluster.getNodes()) {
        rotateCertificate(cluster, node);
        cluster.waitUntil(
            "the reload", () -> node.readLog().contains("Reloaded the TLS stores of CONTROLLER"));
      }
      Path expired = issueExpiredKeyStore(cluster);
      // A broker writes its copy of the metadata once a minute, and at a clean stop.
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      cluster.getControllers().forEach(Node::kill);
      for (Node node : cluster.getNodes()) {
        node.setProperty(KEY, expired.toString());
      }

      cluster.getNodes().forEach(Node::start);

      cluster.waitUntilServing();
      String configFile = broker.getConfigFile().toString();
      ChildProcess.run(
              Distribution.TOWLINE.createCommand("status", "--config", configFile), directory)
          .requireSuccess();
      ChildProcess.run(Distribution.TOWLINE.createCommand("preflight", configFile), directory)
          .requireSuccess();
    }
  }

  @Test
  void conversionComparesItsTopicConfigsWithTheQuorum() throws Exception {
    try (Cluster cluster = startCluster(1, Distribution.STOCK_4_4)) {
      Node broker = cluster.getBrokers().getFirst();
      var topic = new NewTopic("events", 1, (short) 1).configs(Map.of("retention.ms", "123456789"));
      cluster.createTopics(topic);
      cluster.deleteTopic("events");
      rotateCertificate(cluster, broker);
      // A replay of the creation and the deletion together leaves the config in stock's snapshot.
      broker.terminate();
      broker.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      broker.start();
      cluster.waitUntilServing();
      cluster.waitUntil("a snapshot", () -> !broker.listMetadataFiles(".checkpoint").isEmpty());
      broker.terminate();
      Path snapshot = broker.listMetadataFiles(".checkpoint").getLast();
      assertThat(Files.readString(snapshot, StandardCharsets.ISO_8859_1)).contains("123456789");
      broker.setProperty(KEY, issueExpiredKeyStore(cluster).toString());

      broker.start(Distribution.TOWLINE);

      cluster.waitUntilServing();
      assertThat(broker.getDataDirectory().resolve("__cluster_metadata-0.1-stray")).exists();
    }
  }

  private Cluster startCluster(int controllerCount, Distribution broker) throws Exception {
    return new ClusterBuilder(directory)
        .addControllers(controllerCount, Distribution.TOWLINE)
        .addBrokers(1, broker)
        .enableSecurity()
        .setProperty("ssl.allow.dn.changes", "true")
        .start();
  }

  private void rotateCertificate(Cluster cluster, Node node) throws Exception {
    Path file = createAuthority(cluster).issueKeyStore(node.getDirectory().resolve("next.p12"), 1);
    var resource = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(node.getId()));
    try (Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
      AdminOperations.setConfig(admin, resource, KEY, file.toString());
    }
  }

  private Path issueExpiredKeyStore(Cluster cluster) throws Exception {
    return createAuthority(cluster).issueKeyStore(directory.resolve("expired.p12"), 3);
  }

  private static CertificateAuthority createAuthority(Cluster cluster) {
    return new CertificateAuthority(cluster.buildSecurityProperties(Security.NODE_USER));
  }
}
