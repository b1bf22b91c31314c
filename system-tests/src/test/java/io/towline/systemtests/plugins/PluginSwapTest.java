package io.towline.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with one plug-in of each kind. */
class PluginSwapTest {
  private static final String PLUGINS = ExamplePlugins.class.getName() + "$";
  private static final String PASSWORD = "secret-nodes-password";
  private static final String MEMBER = "alice@red";
  private static final String MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";";

  private Cluster cluster;

  @Test
  void keepsItsDecisionsThroughASwapAndARollback(@TempDir Path directory) throws Throwable {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.STOCK_4_4)
            .setClientLogin(user -> buildLogin(user, PASSWORD));
    try (Cluster started =
        SwapScenario.startCluster(
            builder,
            _ -> buildProperties(),
            "",
            Distribution.getOutputDirectory("system-tests").resolve("test-classes").toString())) {
      cluster = started;
      Admin admin = cluster.getAdmin();
      admin
          .createTopics(
              Stream.of("red-events", "blue-events", "shared", "slow-events")
                  .map(name -> new NewTopic(name, 1, (short) 2))
                  .toList())
          .all()
          .get();
      admin
          .alterClientQuotas(
              List.of(
                  new ClientQuotaAlteration(
                      new ClientQuotaEntity(Map.of("user", "slow")),
                      List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0)))))
          .all()
          .get();
      var expected = new TreeMap<String, String>();
      expected.put("wrong password", "SaslAuthenticationException");
      expected.put("visible topics", "[red-events]");
      expected.put("own topic", "done");
      expected.put("other topic", "TopicAuthorizationException");
      expected.put(
          "reserved topic",
          "Reserved: CreateTopicPolicy.RequestMetadata(topic=red-reserved, numPartitions=1, replicationFactor=2, replicasAssignments=null, configs={retention.ms=1000})");
      expected.put(
          "assigned topic",
          "Reserved: CreateTopicPolicy.RequestMetadata(topic=red-reserved, numPartitions=null, replicationFactor=null, replicasAssignments={0=[102, 101]}, configs={})");
      expected.put(
          "topic with a fixed config",
          "Fixed: ConfigResource(type=TOPIC, name='red-sized'){retention.bytes=5}");
      expected.put("free config", "done");
      expected.put(
          "fixed config",
          "Fixed: ConfigResource(type=TOPIC, name='red-events'){retention.bytes=5}");
      expected.put("ACL by a member", "ClusterAuthorizationException");
      expected.put("wildcard ACL", "InvalidRequestException");
      expected.put("deleted ACLs", "1");
      expected.put("own transaction", "done");
      expected.put("other write", "TopicAuthorizationException");
      expected.put("pattern subscription", "[red-events-0]");
      expected.put("other group", "GroupAuthorizationException");
      expected.put("visible groups", "[red-group]");
      expected.put("throttled", "done");
      SwapScenario.swapAndRollBack(cluster, this::collectDecisions, expected, this::checkIsolation);
    }
  }

  private Map<String, String> collectDecisions() throws Exception {
    for (Node node : cluster.getNodes()) {
      cluster.waitUntil(
          "the reporter of " + node,
          () -> node.readLog().contains(ExamplePlugins.PrintingReporter.MESSAGE));
    }
    var outcomes = new TreeMap<String, String>();
    BiConsumer<String, Callable<?>> recorder =
        (name, action) -> outcomes.put(name, SwapScenario.describeOutcome(action));
    try (Admin member = SwapScenario.createAdmin(cluster, buildLogin(MEMBER, PASSWORD));
        Admin stranger = SwapScenario.createAdmin(cluster, buildLogin(MEMBER, "wrong"))) {
      recorder.accept("wrong password", () -> stranger.listTopics().names().get());
      recorder.accept("visible topics", () -> member.listTopics().names().get());
      recorder.accept(
          "own topic", () -> validateTopic(member, new NewTopic("red-new", 1, (short) 2)));
      recorder.accept(
          "other topic", () -> validateTopic(member, new NewTopic("blue-new", 1, (short) 2)));
      recorder.accept(
          "reserved topic",
          () ->
              validateTopic(
                  member,
                  new NewTopic("red-reserved", Optional.empty(), Optional.of((short) 2))
                      .configs(Map.of("retention.ms", "1000"))));
      recorder.accept(
          "assigned topic",
          () -> validateTopic(member, new NewTopic("red-reserved", Map.of(0, List.of(102, 101)))));
      recorder.accept(
          "topic with a fixed config",
          () ->
              validateTopic(
                  member,
                  new NewTopic("red-sized", 1, (short) 2).configs(Map.of("retention.bytes", "5"))));
      recorder.accept("free config", () -> setConfig(member, "retention.ms", "86400000"));
      recorder.accept("fixed config", () -> setConfig(member, "retention.bytes", "5"));
      recorder.accept(
          "ACL by a member", () -> member.createAcls(List.of(createAcl("User:alice"))).all().get());
      recorder.accept(
          "wildcard ACL",
          () -> cluster.getAdmin().createAcls(List.of(createAcl("User:*"))).all().get());
      recorder.accept("deleted ACLs", () -> grantAndRevoke(member));
      recorder.accept("own transaction", () -> commitTransaction("red-events"));
      recorder.accept("other write", () -> sendRecord("blue-events"));
      recorder.accept("pattern subscription", () -> consumePattern("red-group"));
      recorder.accept("other group", () -> consumePattern("blue-group"));
      recorder.accept(
          "visible groups",
          () -> member.listGroups().all().get().stream().map(GroupListing::groupId).toList());
      recorder.accept(
          "throttled", () -> SwapScenario.waitUntilThrottled(cluster, "bob@slow", "slow-events"));
    }
    return outcomes;
  }

  /** Stock cannot be compared here, since such a plug-in stops its threads. */
  private void checkIsolation() throws Exception {
    Admin admin = cluster.getAdmin();
    assertThat(
            SwapScenario.describeOutcome(
                () -> validateTopic(admin, new NewTopic("policy-throws", 1, (short) 2))))
        .isEqualTo("UnknownServerException");
    try (var connection = new WireConnection(cluster.getControllers().getFirst())) {
      var topic = new CreateTopicsRequest.Topic("policy-hangs", 1, (short) 2, List.of(), List.of());
      assertThat(
              connection
                  .send(new CreateTopicsRequest(List.of(topic), 60_000, false), 7)
                  .topics()
                  .getFirst()
                  .errorCode())
          .isEqualTo(ErrorCode.REQUEST_TIMED_OUT.code());
    }
    for (String fault : List.of("throws", "hangs")) {
      assertThat(
              SwapScenario.describeOutcome(
                  () -> admin.describeTopics(List.of("authorizer-" + fault)).allTopicNames().get()))
          .isEqualTo("TopicAuthorizationException");
    }
    for (String user : List.of("handler-throws", "builder-throws")) {
      try (Admin failing = SwapScenario.createAdmin(cluster, buildLogin(user, PASSWORD))) {
        assertThat(SwapScenario.describeOutcome(() -> failing.listTopics().names().get()))
            .isEqualTo("SaslAuthenticationException");
      }
    }
    assertThat(validateTopic(admin, new NewTopic("after-faults", 1, (short) 2))).isNull();
    assertThat(admin.listTopics().names().get()).noneMatch(name -> name.startsWith("policy-"));
    cluster.requireNoCrash();
  }

  private int grantAndRevoke(Admin member) throws Exception {
    AclBinding acl = createAcl("User:alice");
    cluster.getAdmin().createAcls(List.of(acl)).all().get();
    cluster.waitUntil(
        "the ACL to apply",
        () ->
            member.listTopics().names().get().contains("shared")
                && cluster.getAdmin().describeAcls(acl.toFilter()).values().get().contains(acl));
    int deletedCount = cluster.getAdmin().deleteAcls(List.of(acl.toFilter())).all().get().size();
    cluster.waitUntil(
        "the ACL to end", () -> !member.listTopics().names().get().contains("shared"));
    return deletedCount;
  }

  private Void commitTransaction(String topic) throws Exception {
    try (var producer =
        SwapScenario.createProducer(cluster, MEMBER, Map.of("transactional.id", "red-writer"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, new byte[1])).get();
      producer.commitTransaction();
    }
    return null;
  }

  private RecordMetadata sendRecord(String topic) throws Exception {
    try (var producer = SwapScenario.createProducer(cluster, MEMBER, Map.of())) {
      return producer.send(new ProducerRecord<>(topic, new byte[1])).get();
    }
  }

  private Set<TopicPartition> consumePattern(String groupId) {
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(MEMBER));
    properties.putAll(
        Map.of(
            "group.id",
            groupId,
            "group.protocol",
            "consumer",
            "auto.offset.reset",
            "earliest",
            "enable.auto.commit",
            "false"));
    try (var consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.subscribe(new SubscriptionPattern(".*-events"));
      long deadlineNanos = System.nanoTime() + Waits.TIMEOUT.toNanos();
      while (consumer.poll(Duration.ofMillis(100)).isEmpty()) {
        assertThat(System.nanoTime() - deadlineNanos).as("the wait for a record").isNegative();
      }
      consumer.commitSync();
      return consumer.assignment();
    }
  }

  private static Void validateTopic(Admin admin, NewTopic topic) throws Exception {
    return admin
        .createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true))
        .all()
        .get();
  }

  private static Void setConfig(Admin admin, String key, String value) throws Exception {
    return admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, "red-events"),
                List.of(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  private static AclBinding createAcl(String principal) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "shared", PatternType.LITERAL),
        new AccessControlEntry(principal, "*", AclOperation.DESCRIBE, AclPermissionType.ALLOW));
  }

  private static Map<String, String> buildLogin(String user, String password) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "PLAIN",
        "sasl.jaas.config",
        MODULE.formatted(user, password));
  }

  private static Map<String, String> buildProperties() {
    var properties = new HashMap<String, String>();
    properties.put("listener.security.protocol.map", "CONTROLLER:PLAINTEXT,BROKER:SASL_PLAINTEXT");
    properties.put("inter.broker.listener.name", "BROKER");
    properties.put("sasl.enabled.mechanisms", "PLAIN");
    properties.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
    properties.put(
        "listener.name.broker.plain.sasl.jaas.config",
        MODULE.formatted(Security.NODE_USER, "${vault:nodes:password}"));
    properties.put(
        "listener.name.broker.plain.sasl.server.callback.handler.class",
        PLUGINS + "PasswordHandler");
    properties.put("config.providers", "vault");
    properties.put("config.providers.vault.class", PLUGINS + "SecretProvider");
    properties.put("config.providers.vault.param.prefix", "secret");
    properties.put("principal.builder.class", PLUGINS + "TeamBuilder");
    properties.put("authorizer.class.name", PLUGINS + "TeamAuthorizer");
    properties.put("create.topic.policy.class.name", PLUGINS + "TopicPolicy");
    properties.put("example.reserved.prefix", "red-reserved");
    properties.put("alter.config.policy.class.name", PLUGINS + "ConfigPolicy");
    properties.put("client.quota.callback.class", PLUGINS + "TeamQuotas");
    properties.put("quota.window.num", "2");
    properties.put("metric.reporters", PLUGINS + "PrintingReporter");
    properties.put("towline.plugin.timeout.ms", "4000");
    return properties;
  }
}
