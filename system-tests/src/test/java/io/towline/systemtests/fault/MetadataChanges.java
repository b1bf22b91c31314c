package io.towline.systemtests.fault;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Changes every kind of metadata in two steps, so that a broker that misses the second must add,
 * update and remove entries. Broker 101 is the one that misses it, and 103 is unregistered.
 */
final class MetadataChanges {
  private static final int PARTITION_COUNT = 20;

  private final Cluster cluster;
  private final Admin admin;

  MetadataChanges(Cluster cluster) {
    this.cluster = cluster;
    admin = cluster.getAdmin();
  }

  void createInitialState() throws ExecutionException, InterruptedException {
    for (String name : List.of("kept", "updated", "deleted", "recreated")) {
      createEntries(name, 3);
    }
    AdminOperations.setConfig(
        admin,
        new ConfigResource(ConfigResource.Type.BROKER, ""),
        "log.retention.bytes",
        "1000000");
  }

  /** Applies the second step, while only broker 102 remains. */
  void changeState() throws ExecutionException, InterruptedException {
    deleteEntries("deleted");
    deleteEntries("recreated");
    createEntries("recreated", 1);
    createEntries("added", 1);

    AdminOperations.reassignPartition(admin, "updated", 0, List.of(102));
    AdminOperations.applyChange(
        admin,
        () -> admin.createPartitions(Map.of("added", NewPartitions.increaseTo(30))).all(),
        InvalidPartitionsException.class,
        cluster::hasStockNode);
    var updated = new ConfigResource(ConfigResource.Type.TOPIC, "updated");
    AdminOperations.setConfig(admin, updated, "retention.bytes", null);
    AdminOperations.setConfig(admin, updated, "cleanup.policy", "compact");
    AdminOperations.setConfig(
        admin,
        new ConfigResource(ConfigResource.Type.BROKER, ""),
        "log.retention.bytes",
        "2000000");
    configureUser("updated", "second-password", 2000.0);
    AdminOperations.unregisterBroker(admin, 103, cluster::hasStockNode);
    var downgrade = new FeatureUpdate((short) 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
    AdminOperations.applyChange(() ->
        admin
            .updateFeatures(Map.of("group.version", downgrade), new UpdateFeaturesOptions())
            .all());
    allocateProducerIds(cluster.getNode(102));
  }

  private void createEntries(String name, int replicationFactor)
      throws ExecutionException, InterruptedException {
    var topic = new NewTopic(name, PARTITION_COUNT, (short) replicationFactor);
    cluster.createTopics(topic.configs(Map.of("retention.bytes", "1000")));
    cluster.createAcls(List.of(buildAcl(name)));
    configureUser(name, "first-password", 1000.0);
  }

  private void deleteEntries(String name) throws ExecutionException, InterruptedException {
    cluster.deleteTopic(name);
    AdminOperations.applyChange(() -> admin.deleteAcls(List.of(buildAcl(name).toFilter())).all());
    var deletion = new UserScramCredentialDeletion(name, ScramMechanism.SCRAM_SHA_256);
    AdminOperations.applyChange(
        admin,
        () -> admin.alterUserScramCredentials(List.of(deletion)).all(),
        ResourceNotFoundException.class,
        cluster::hasStockNode);
    setQuota(name, null);
  }

  private void configureUser(String user, String password, double byteRate)
      throws ExecutionException, InterruptedException {
    var mechanism = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    var upsertion = new UserScramCredentialUpsertion(user, mechanism, password);
    AdminOperations.applyChange(() -> admin.alterUserScramCredentials(List.of(upsertion)).all());
    setQuota(user, byteRate);
  }

  private void setQuota(String user, @Nullable Double byteRate)
      throws ExecutionException, InterruptedException {
    var alteration =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, user)),
            List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", byteRate)));
    AdminOperations.applyChange(() -> admin.alterClientQuotas(List.of(alteration)).all());
  }

  private static void allocateProducerIds(Node broker)
      throws ExecutionException, InterruptedException {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress()),
            new StringSerializer(),
            new StringSerializer())) {
      producer.send(new ProducerRecord<>("added", "value")).get();
    }
  }

  private static AclBinding buildAcl(String name) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, name, PatternType.PREFIXED),
        new AccessControlEntry("User:" + name, "*", AclOperation.READ, AclPermissionType.ALLOW));
  }
}
