package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.ConfigKeys;
import io.towline.metadata.log.ImageRecords;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.server.inspect.StoredMetadata;
import io.towline.server.status.Json;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Passes every type of state and every enum value through a snapshot of a stock controller. */
class StockSnapshotTest {
  private static final String NAME = "events";

  private final List<String> refusals = new ArrayList<>();

  @ParameterizedTest
  @MethodSource(StockReleases.SOURCE)
  void keepsEveryValueThroughARollbackAndASwap(Distribution stock, @TempDir Path directory)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, stock)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .disableBrokerTimeouts()
            .setProperty("delegation.token.secret.key", "secret")
            .format()) {
      Node controller = cluster.getNode(1);
      Node broker = cluster.getBrokers().getFirst();
      controller.start(Distribution.TOWLINE);
      broker.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(NAME, 1, (short) 1));
      storeConfigs(cluster.getAdmin());
      storeAcls(cluster.getAdmin());
      storeQuotasAndCredentials(cluster.getAdmin());
      cluster.getAdmin().fenceProducers(List.of(NAME)).all().get();
      assertThat(refusals).allMatch(message -> message.contains("Kafka 3.9 or earlier"));
      broker.terminate();
      controller.terminate();
      MetadataImage expected = replayMetadata(controller);

      controller.setProperty("metadata.log.max.record.bytes.between.snapshots", "1");
      controller.start(stock);
      cluster.waitUntil(
          "stock's snapshot",
          () ->
              controller.listMetadataFiles(".checkpoint").stream()
                  .anyMatch(file -> Node.parseOffset(file) > expected.endOffset()));
      controller.terminate();

      assertThat(formatRecords(replayMetadata(controller)))
          .containsExactlyInAnyOrderElementsOf(formatRecords(expected));
      assertThat(formatRecords(expected).stream().map(text -> text.split(" ", 2)[0]))
          .contains(
              "AccessControlEntryRecord",
              "ClientQuotaRecord",
              "ConfigRecord",
              "DelegationTokenRecord",
              "FeatureLevelRecord",
              "PartitionRecord",
              "ProducerIdsRecord",
              "RegisterBrokerRecord",
              "RegisterControllerRecord",
              "TopicRecord",
              "UserScramCredentialRecord");
    }
  }

  private void storeConfigs(Admin admin) throws InterruptedException {
    for (var type : List.of(ConfigResource.Type.TOPIC, ConfigResource.Type.GROUP)) {
      for (ConfigKey<?> key : ConfigKeys.findForType(type.id()).list()) {
        String value = key.setting().defaultText();
        if (value != null) {
          storeConfig(admin, new ConfigResource(type, NAME), key.name(), value);
        }
      }
    }
    storeConfig(
        admin, new ConfigResource(ConfigResource.Type.BROKER, ""), "log.retention.ms", "-1");
    storeConfig(
        admin,
        new ConfigResource(ConfigResource.Type.CLIENT_METRICS, NAME),
        "interval.ms",
        "60000");
  }

  private void storeConfig(Admin admin, ConfigResource resource, String key, String value)
      throws InterruptedException {
    try {
      AdminOperations.setConfig(admin, resource, key, value);
    } catch (ExecutionException e) {
      assertThat(e).hasCauseInstanceOf(InvalidConfigurationException.class);
      refusals.add(e.getMessage());
    }
  }

  private static void storeAcls(Admin admin) throws ExecutionException, InterruptedException {
    var bindings = new ArrayList<AclBinding>();
    for (ResourceType type : listConcrete(ResourceType.values())) {
      for (AclOperation operation : listConcrete(AclOperation.values())) {
        for (AclPermissionType permission : listConcrete(AclPermissionType.values())) {
          for (PatternType pattern : List.of(PatternType.LITERAL, PatternType.PREFIXED)) {
            bindings.add(
                new AclBinding(
                    new ResourcePattern(type, "kafka-cluster", pattern),
                    new AccessControlEntry("User:other", "*", operation, permission)));
          }
        }
      }
    }
    AdminOperations.applyChange(() -> admin.createAcls(bindings).all());
  }

  private static void storeQuotasAndCredentials(Admin admin)
      throws ExecutionException, InterruptedException {
    for (String type :
        List.of(ClientQuotaEntity.USER, ClientQuotaEntity.CLIENT_ID, ClientQuotaEntity.IP)) {
      String key =
          type.equals(ClientQuotaEntity.IP) ? "connection_creation_rate" : "producer_byte_rate";
      var alteration =
          new ClientQuotaAlteration(
              new ClientQuotaEntity(Map.of(type, "127.0.0.2")),
              List.of(new ClientQuotaAlteration.Op(key, 1_000.0)));
      AdminOperations.applyChange(() -> admin.alterClientQuotas(List.of(alteration)).all());
    }
    for (ScramMechanism mechanism : listConcrete(ScramMechanism.values())) {
      var upsertion =
          new UserScramCredentialUpsertion("other", new ScramCredentialInfo(mechanism, 4096), "pw");
      AdminOperations.applyChange(() -> admin.alterUserScramCredentials(List.of(upsertion)).all());
    }
    AdminOperations.applyChange(() -> admin.createDelegationToken().delegationToken());
  }

  private static <T extends Enum<T>> List<T> listConcrete(T[] values) {
    return Arrays.stream(values).filter(value -> !value.name().matches("UNKNOWN|ANY")).toList();
  }

  private static MetadataImage replayMetadata(Node node) throws IOException {
    return new StoredMetadata(node.getDataDirectory()).replayAll();
  }

  /** Stock replaces the controller's registration, and reorders the features of a broker's. */
  private static List<String> formatRecords(MetadataImage image) {
    return ImageRecords.list(image).stream()
        .map(record ->
            record.getClass().getSimpleName()
                + " "
                + switch (record) {
                  case RegisterControllerRecord controller -> controller.controllerId();
                  case RegisterBrokerRecord broker ->
                      List.of(
                          broker.incarnationId(),
                          broker.features().stream().map(Object::toString).sorted().toList());
                  default -> Json.format(record);
                })
        .toList();
  }
}
