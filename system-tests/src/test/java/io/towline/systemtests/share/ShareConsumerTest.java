package io.towline.systemtests.share;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IsolationLeaseSignal;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock's share consumer, admin client and tool on Towline brokers. */
class ShareConsumerTest {
  @TempDir Path directory;

  @Test
  void servesTheLifeOfAShareGroup() throws Exception {
    try (Cluster cluster =
        ShareFixture.describeCluster(directory, Distribution.TOWLINE, 3, Distribution.TOWLINE)
            .enableSecurity()
            .disableBrokerTimeouts()
            .setProperty("errors.deadletterqueue.auto.create.topics.enable", "true")
            .start()) {
      var jobs =
          ShareFixture.create(
              cluster,
              "jobs",
              1,
              "share.isolation.level=read_committed",
              "share.delivery.count.limit=3",
              "errors.deadletterqueue.topic.name=dlq.jobs",
              "errors.deadletterqueue.copy.record.enable=true");
      jobs.sendValues(0, "accept", "release", "reject", "renew");
      try (var producer = jobs.createProducer("transactional.id=writer")) {
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("jobs", "aborted")).get();
        producer.abortTransaction();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("jobs", "committed")).get();
        producer.commitTransaction();
      }

      allowReads(cluster, ResourceType.TOPIC, AclOperation.DESCRIBE);
      assertRefused(jobs, GroupAuthorizationException.class);
      allowReads(cluster, ResourceType.GROUP, AclOperation.READ);
      assertRefused(jobs, TopicAuthorizationException.class);
      allowReads(cluster, ResourceType.TOPIC, AclOperation.READ);
      assertThat(requestLease(cluster, Security.APPLICATION_USER, 1))
          .isEqualTo(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
      assertThat(requestLease(cluster, Security.NODE_USER, 2)).isEqualTo(ErrorCode.NONE);
      assertThat(requestLease(cluster, Security.NODE_USER, 1))
          .isEqualTo(IsolationLeaseSignal.REFUSAL);

      assertThat(consumeAll(jobs, Map.of(0, "8+0")))
          .containsExactlyInAnyOrder(
              "accept 1",
              "release 1",
              "release 2",
              "release 3",
              "reject 1",
              "renew 1",
              "renew 1",
              "committed 1");
      assertThat(readDeadLetters(cluster))
          .containsExactlyInAnyOrder(
              "key=reject topic=jobs partition=0 offset=2 group=jobs delivery.count=1 message=Offset rejected by client.",
              "key=release topic=jobs partition=0 offset=1 group=jobs delivery.count=3 message=Offset delivery count exceeded the threshold.");

      assertThat(runTool(cluster, "--list")).contains("jobs");
      runTool(
          cluster,
          "--reset-offsets",
          "--group",
          "jobs",
          "--topic",
          "jobs",
          "--to-earliest",
          "--execute");
      assertThat(runTool(cluster, "--describe", "--group", "jobs"))
          .containsPattern("jobs +jobs +0 +0 +8");
      cluster
          .getAdmin()
          .alterShareGroupOffsets("jobs", Map.of(new TopicPartition("jobs", 0), 4L))
          .all()
          .get();
      cluster.getAdmin().createPartitions(Map.of("jobs", NewPartitions.increaseTo(2))).all().get();
      jobs.sendValues(1, "added");
      assertThat(consumeAll(jobs, Map.of(0, "8+0", 1, "1+0")))
          .containsExactlyInAnyOrder("committed 1", "added 1");

      assertThrottled(jobs);

      cluster.getAdmin().deleteShareGroupOffsets("jobs", Set.of("jobs")).all().get();
      assertThat(jobs.describeOffsets()).isEmpty();
      assertThat(runTool(cluster, "--delete", "--group", "jobs")).contains("successful");
      assertThat(cluster.getAdmin().listGroups().all().get()).isEmpty();
    }
  }

  /** Returns each delivery's value and count, once the group has {@code expectedOffsets}. */
  private static List<String> consumeAll(ShareFixture group, Map<Integer, String> expectedOffsets) {
    var deliveries = new ArrayList<String>();
    try (var consumer = group.createConsumer(Security.APPLICATION_USER)) {
      group
          .cluster()
          .waitUntil(
              "the offsets " + expectedOffsets,
              () -> {
                for (ConsumerRecord<String, String> record :
                    consumer.poll(Duration.ofMillis(200))) {
                  String delivery = record.value() + " " + record.deliveryCount().orElseThrow();
                  consumer.acknowledge(
                      record,
                      switch (record.value()) {
                        case "release" -> AcknowledgeType.RELEASE;
                        case "reject" -> AcknowledgeType.REJECT;
                        case "renew" ->
                            deliveries.contains(delivery)
                                ? AcknowledgeType.ACCEPT
                                : AcknowledgeType.RENEW;
                        default -> AcknowledgeType.ACCEPT;
                      });
                  deliveries.add(delivery);
                }
                assertThat(consumer.commitSync().values()).allMatch(Optional::isEmpty);
                return group.describeOffsets().equals(expectedOffsets);
              });
    }
    waitUntilEmpty(group);
    return deliveries;
  }

  private static void waitUntilEmpty(ShareFixture group) {
    group
        .cluster()
        .waitUntil(
            "an empty group",
            () ->
                group
                    .cluster()
                    .getAdmin()
                    .describeShareGroups(List.of(group.name()))
                    .all()
                    .get()
                    .get(group.name())
                    .members()
                    .isEmpty());
  }

  private static void assertRefused(ShareFixture group, Class<? extends KafkaException> errorType) {
    group
        .cluster()
        .waitUntil(
            errorType.getSimpleName(),
            () -> {
              try (var consumer = group.createConsumer(Security.APPLICATION_USER)) {
                assertThat(consumer.poll(Duration.ofSeconds(5))).isEmpty();
                return false;
              } catch (KafkaException e) {
                return errorType.isInstance(e);
              }
            });
  }

  private static ErrorCode requestLease(Cluster cluster, String user, int leaderId)
      throws IOException {
    var signal = new IsolationLeaseSignal("jobs", "member", /* isRelease= */ false, leaderId, 1);
    try (var connection =
        new WireConnection(
            cluster.getBrokers().getFirst().getSocketAddress(),
            Waits.TIMEOUT,
            WireCredentials.load(cluster.buildSecurityProperties(user)))) {
      return ErrorCode.forCode(connection.send(signal.encode(), 2).errorCode());
    }
  }

  private static void allowReads(Cluster cluster, ResourceType type, AclOperation operation)
      throws Exception {
    var binding =
        new AclBinding(
            new ResourcePattern(type, "jobs", PatternType.LITERAL),
            new AccessControlEntry(
                "User:" + Security.APPLICATION_USER, "*", operation, AclPermissionType.ALLOW));
    cluster.createAcls(List.of(binding));
    cluster.waitUntilBrokersCaughtUp();
  }

  private static void assertThrottled(ShareFixture group) throws Exception {
    var entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "slow"));
    group
        .cluster()
        .getAdmin()
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(
                    entity, List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 1_000.0)))))
        .all()
        .get();
    group.cluster().waitUntilBrokersCaughtUp();
    group.sendValues(0, "x".repeat(12_000));
    try (var consumer = group.createConsumer(Security.APPLICATION_USER, "client.id=slow")) {
      group
          .cluster()
          .waitUntil(
              "a throttled response",
              () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(consumer::acknowledge);
                return consumer.metrics().entrySet().stream()
                    .anyMatch(metric ->
                        metric.getKey().name().equals("fetch-throttle-time-max")
                            && (double) metric.getValue().metricValue() > 0);
              });
    }
    waitUntilEmpty(group);
  }

  private static Set<String> readDeadLetters(Cluster cluster) {
    var letters = new TreeSet<String>();
    var properties = new HashMap<String, Object>(cluster.buildClientProperties(Security.NODE_USER));
    properties.put("auto.offset.reset", "earliest");
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("dlq.jobs", 0)));
      cluster.waitUntil(
          "two dead letters",
          () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
              var text = new StringBuilder(record.key() + "=" + record.value());
              record
                  .headers()
                  .forEach(header ->
                      text.append(header.key().replace("__dlq.errors.", " "))
                          .append('=')
                          .append(new String(header.value(), UTF_8)));
              letters.add(text.toString());
            }
            return letters.size() >= 2;
          });
    }
    return letters;
  }

  private String runTool(Cluster cluster, String... arguments) throws IOException {
    Path clientFile =
        Files.write(
            directory.resolve("client.properties"),
            cluster.buildClientProperties(Security.NODE_USER).entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue().replace("\n", "\\n"))
                .toList());
    ProcessBuilder command =
        Distribution.STOCK_4_4.createCommand(
            "share-groups",
            "--bootstrap-server",
            cluster.getBootstrapServers(),
            "--command-config",
            clientFile.toString());
    command.command().addAll(List.of(arguments));
    return ChildProcess.run(command, directory).requireSuccess();
  }
}
