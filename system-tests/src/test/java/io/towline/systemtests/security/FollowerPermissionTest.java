package io.towline.systemtests.security;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

// journal/bugs/replication/R-1111-hidden-denial.md
class FollowerPermissionTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  @Test
  void logsTheDenialThatKeepsAFollowerOutOfTheIsr(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .disableBrokerTimeouts()
            .start()) {
      int leaderId = cluster.getBrokers().getFirst().getId();
      Node follower = cluster.getBrokers().getLast();
      cluster.createTopics(new NewTopic(PARTITION.topic(), Map.of(0, List.of(leaderId))));
      grantPermission(cluster, ResourceType.CLUSTER, "kafka-cluster", AclOperation.CLUSTER_ACTION);
      var properties =
          new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
      try (var producer =
          new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>(PARTITION.topic(), "deleted")).get();
      }
      cluster
          .getAdmin()
          .deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(1)))
          .all()
          .get();
      follower.terminate();
      String serverEntry =
          cluster.buildSecurityProperties(Security.APPLICATION_USER).get("sasl.jaas.config");
      follower.setProperty("listener.name.broker.plain.sasl.jaas.config", serverEntry);
      cluster
          .getAdmin()
          .alterPartitionReassignments(
              Map.of(
                  PARTITION,
                  Optional.of(new NewPartitionReassignment(List.of(leaderId, follower.getId())))))
          .all()
          .get();

      follower.start();

      cluster.waitForLogText(follower, "TOPIC_AUTHORIZATION_FAILED. Grant");
    }
  }

  private static void grantPermission(
      Cluster cluster, ResourceType type, String name, AclOperation operation) throws Exception {
    cluster.createAcls(
        List.of(
            new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry(
                    "User:" + Security.APPLICATION_USER,
                    "*",
                    operation,
                    AclPermissionType.ALLOW))));
  }
}
