package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.PropertiesFile;
import io.towline.testkit.Security;
import io.towline.testkit.SelfSignedKeyStore;
import io.towline.testkit.Waits;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConfigResourcesOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedByAuthenticationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.token.delegation.DelegationToken;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Stock clients against clusters with mutual TLS, SASL and ACLs, in every pairing of node kinds.
 */
final class SecuredClusterTest {
  private static final String SCRAM_MODULE =
      "org.apache.kafka.common.security.scram.ScramLoginModule required";
  private static final String TOPIC = "shipments";

  @TempDir Path directory;

  @ParameterizedTest(name = "{0} controller, {1} brokers")
  @CsvSource({"TOWLINE, TOWLINE", "STOCK_4_4, TOWLINE", "TOWLINE, STOCK_4_4"})
  void authenticatesAndAuthorizesEveryClient(Distribution controllers, Distribution brokers)
      throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, controllers)
            .addBrokers(2, brokers)
            .enableSecurity()
            .setProperty("listener.name.broker.sasl.enabled.mechanisms", "PLAIN,SCRAM-SHA-512")
            .setProperty("listener.name.broker.scram-sha-512.sasl.jaas.config", SCRAM_MODULE + ";")
            .setProperty("delegation.token.secret.key", "test-secret")
            // Every connection, between nodes too, authenticates again during the test.
            .setProperty("connections.max.reauth.ms", "3000");
    try (Cluster cluster = builder.start()) {
      Map<String, String> application = cluster.buildClientProperties(Security.APPLICATION_USER);
      verifyAcls(cluster, application);
      verifyScramAndTokens(cluster, application);
      verifyQuotaAndConfigListings(cluster);
      assertThatThrownBy(() -> listTopics(cluster.buildClientProperties("untrusted")))
          .hasCauseInstanceOf(SaslAuthenticationException.class);
      var withoutCertificate = new HashMap<>(application);
      withoutCertificate.keySet().removeIf(key -> key.startsWith("ssl.keystore."));
      // Under TLS 1.3 the refusal arrives after the handshake, as a mere disconnection.
      withoutCertificate.put("ssl.enabled.protocols", "TLSv1.2");
      assertThatThrownBy(() -> listTopics(withoutCertificate))
          .hasCauseInstanceOf(SslAuthenticationException.class);
      cluster.requireNoCrash();
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  @ParameterizedTest(name = "isDynamicStoreTrusted={0}, isControllerRunning={1}")
  @CsvSource({"true, true", "false, true", "true, false"})
  void reachesTheQuorumWithEitherItsStaticOrItsDynamicKeyStore(
      boolean isDynamicStoreTrusted, boolean isControllerRunning) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .setProperty("towline.ssl.reload.check.interval.ms", "2000")
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      String key = "listener.name.controller.ssl.keystore.location";
      Path dynamicFile =
          Files.copy(
              Path.of(
                  cluster.buildSecurityProperties(Security.NODE_USER).get("ssl.keystore.location")),
              directory.resolve("dynamic.p12"));
      setConfig(cluster, broker, key, dynamicFile.toString());
      cluster.waitUntil(
          "the reload", () -> broker.readLog().contains("Reloaded the TLS stores of CONTROLLER"));
      broker.terminate();

      var untrusted = new SelfSignedKeyStore(Files.createDirectory(directory.resolve("untrusted")));
      untrusted.generateFile();
      Path untrustedFile = Path.of(untrusted.buildProperties().get("ssl.keystore.location"));
      if (isDynamicStoreTrusted) {
        broker.setProperty(key, untrustedFile.toString());
      } else {
        Files.write(dynamicFile, Files.readAllBytes(untrustedFile));
        try (Admin admin = cluster.createControllerAdmin(cluster.getBootstrapControllers())) {
          var resource =
              new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(broker.getId()));
          AdminOperations.setConfig(admin, resource, key, null);
        }
      }
      if (!isControllerRunning) {
        Node controller = cluster.getControllers().getFirst();
        controller.terminate();
        broker.setProperty("initial.broker.registration.timeout.ms", "8000");
        broker.start();
        cluster.waitForLogText(broker, "Starting node");
        controller.start();
        // Expected to fail: journal/bugs/network/N-029-restart-after-certificate-rotation.md
        assertThat(broker.waitForExit()).contains("Cannot register broker");
        cluster.waitForLogText(controller, "Status page at");
        broker.setProperty("initial.broker.registration.timeout.ms", "60000");
      }
      broker.start();

      cluster.waitUntilServing();
    }
  }

  @Test
  void readsAJaasFileAndSwitchesKeyStoresWithoutARestart() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .start()) {
      Node broker = cluster.getBrokers().getFirst();
      String key = "listener.name.broker.ssl.keystore.location";
      Path copy =
          Files.copy(
              Path.of(
                  cluster.buildSecurityProperties(Security.NODE_USER).get("ssl.keystore.location")),
              directory.resolve("next.p12"));
      assertThatThrownBy(
              () -> setConfig(cluster, broker, key, directory.resolve("absent.p12").toString()))
          .hasCauseInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("absent.p12");
      assertThatThrownBy(
              () -> setConfig(cluster, broker, "listener.name.broker.ssl.client.auth", "none"))
          .hasMessageContaining("at run time");
      setConfig(cluster, broker, key, copy.toString());
      cluster.waitUntil(
          "the reload", () -> broker.readLog().contains("Reloaded the TLS stores of BROKER"));
      assertThat(listTopics(cluster.buildClientProperties(Security.NODE_USER))).isEmpty();

      broker.terminate();
      var properties = new Properties();
      properties.load(new StringReader(Files.readString(broker.getConfigFile())));
      properties.remove("listener.name.controller.plain.sasl.jaas.config");
      Path jaasFile =
          Files.writeString(
              directory.resolve("jaas.conf"),
              "KafkaServer { %s };"
                  .formatted(properties.remove("listener.name.broker.plain.sasl.jaas.config")));
      PropertiesFile.write(
          broker.getConfigFile(),
          properties.stringPropertyNames().stream()
              .collect(Collectors.toMap(name -> name, properties::getProperty)));
      ProcessBuilder command =
          Distribution.TOWLINE.createCommand("server", broker.getConfigFile().toString());
      assertThat(ChildProcess.run(command, directory).output())
          .contains("listener.name.broker.plain.sasl.jaas.config is required");
      command
          .environment()
          .merge(
              "TOWLINE_JAVA_OPTS",
              " -Djava.security.auth.login.config=" + jaasFile,
              String::concat);
      try (ChildProcess _ = ChildProcess.start(command, directory.resolve("jaas.log"))) {
        assertThat(listTopics(cluster.buildClientProperties(Security.APPLICATION_USER))).isEmpty();
      }
    }
  }

  private static void verifyAcls(Cluster cluster, Map<String, String> application)
      throws Exception {
    var topic = List.of(new NewTopic(TOPIC, 1, (short) 2));
    try (Admin admin = Admin.create(Map.copyOf(application))) {
      // The broker is a super user, so only the forwarded principal can cause this denial.
      assertThatThrownBy(() -> admin.createTopics(topic).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      allow(cluster, AclOperation.CREATE, AclOperation.READ);
      AdminOperations.createTopics(admin, topic);
      cluster.waitUntilBrokersCaughtUp();
    }
    // The denial of the producer id may arrive before the send, which then wraps it.
    assertThatThrownBy(() -> produce(application))
        .hasStackTraceContaining("AuthorizationException");
    allow(cluster, AclOperation.WRITE);
    long offset = Waits.retryUntilSuccess("a permitted write", () -> produce(application));
    try (var consumer =
        new KafkaConsumer<>(
            Map.<String, Object>copyOf(application),
            new StringDeserializer(),
            new StringDeserializer())) {
      var partition = new TopicPartition(TOPIC, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, offset);
      assertThat(consumer.poll(Waits.TIMEOUT))
          .first()
          .extracting(record -> record.value())
          .isEqualTo("delivered");
    }
  }

  private static void verifyScramAndTokens(Cluster cluster, Map<String, String> application)
      throws Exception {
    String user = Security.APPLICATION_USER;
    cluster
        .getAdmin()
        .alterUserScramCredentials(
            List.of(
                new UserScramCredentialUpsertion(
                    user, new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096), "pässword")))
        .all()
        .get();
    Map<String, String> scram = withScramLogin(application, user, "pässword", false);
    Waits.retryUntilSuccess("a write over SCRAM", () -> produce(scram));
    cluster.waitUntil(
        "the description of the credential",
        () ->
            cluster
                .getAdmin()
                .describeUserScramCredentials()
                .description(user)
                .get()
                .credentialInfos()
                .equals(List.of(new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096))));
    assertThatThrownBy(() -> listTopics(withScramLogin(application, user, "wrong", false)))
        .hasCauseInstanceOf(SaslAuthenticationException.class);

    DelegationToken token;
    try (Admin admin = Admin.create(Map.copyOf(application))) {
      token = admin.createDelegationToken().delegationToken().get();
      cluster.getAdmin().createDelegationToken().delegationToken().get();
      cluster.waitUntil(
          "both tokens for the super user",
          () -> cluster.getAdmin().describeDelegationToken().delegationTokens().get().size() == 2);
      cluster.waitUntil(
          "only its own token for the owner",
          () -> admin.describeDelegationToken().delegationTokens().get().equals(List.of(token)));
      assertThatThrownBy(() -> admin.describeUserScramCredentials().all().get())
          .hasCauseInstanceOf(ClusterAuthorizationException.class);
    }
    Map<String, String> byToken =
        withScramLogin(application, token.tokenInfo().tokenId(), token.hmacAsBase64String(), true);
    Waits.retryUntilSuccess("a write with the owner's ACLs", () -> produce(byToken));
    try (Admin admin = Admin.create(Map.copyOf(byToken))) {
      assertThatThrownBy(() -> admin.createDelegationToken().delegationToken().get())
          .hasCauseInstanceOf(UnsupportedByAuthenticationException.class);
    }
    cluster
        .getAdmin()
        .alterUserScramCredentials(
            List.of(new UserScramCredentialDeletion(user, ScramMechanism.SCRAM_SHA_512)))
        .all()
        .get();
    cluster.waitUntil(
        "the refusal of a deleted credential",
        () ->
            catchThrowable(() -> listTopics(scram)) instanceof ExecutionException e
                && e.getCause() instanceof SaslAuthenticationException);
  }

  private static void verifyQuotaAndConfigListings(Cluster cluster) throws Exception {
    Admin admin = cluster.getAdmin();
    var user = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "carrier"));
    var client =
        new ClientQuotaEntity(
            Map.of(ClientQuotaEntity.USER, "carrier", ClientQuotaEntity.CLIENT_ID, "scanner"));
    var limit = List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 1024.0));
    admin
        .alterClientQuotas(
            List.of(
                new ClientQuotaAlteration(user, limit), new ClientQuotaAlteration(client, limit)))
        .all()
        .get();
    var filter = List.of(ClientQuotaFilterComponent.ofEntity(ClientQuotaEntity.USER, "carrier"));
    cluster.waitUntil(
        "both quotas of the user",
        () ->
            admin
                .describeClientQuotas(ClientQuotaFilter.contains(filter))
                .entities()
                .get()
                .keySet()
                .equals(Set.of(user, client)));
    cluster.waitUntil(
        "one quota for a strict filter",
        () ->
            admin
                .describeClientQuotas(ClientQuotaFilter.containsOnly(filter))
                .entities()
                .get()
                .equals(Map.of(user, Map.of("producer_byte_rate", 1024.0))));
    assertThat(
            admin
                .listConfigResources(
                    Set.of(ConfigResource.Type.TOPIC, ConfigResource.Type.BROKER),
                    new ListConfigResourcesOptions())
                .all()
                .get())
        .containsExactlyInAnyOrder(
            new ConfigResource(ConfigResource.Type.TOPIC, TOPIC),
            new ConfigResource(ConfigResource.Type.BROKER, "101"),
            new ConfigResource(ConfigResource.Type.BROKER, "102"));
  }

  private static Map<String, String> withScramLogin(
      Map<String, String> base, String user, String password, boolean isToken) {
    var properties = new HashMap<>(base);
    properties.put("sasl.mechanism", "SCRAM-SHA-512");
    properties.put(
        "sasl.jaas.config",
        "%s username=\"%s\" password=\"%s\" tokenauth=\"%b\";"
            .formatted(SCRAM_MODULE, user, password, isToken));
    return properties;
  }

  private static void allow(Cluster cluster, AclOperation... operations) throws Exception {
    var resource = new ResourcePattern(ResourceType.TOPIC, "ship", PatternType.PREFIXED);
    cluster.createAcls(
        Arrays.stream(operations)
            .map(operation ->
                new AclBinding(
                    resource,
                    new AccessControlEntry(
                        "User:" + Security.APPLICATION_USER,
                        PortBlock.HOST,
                        operation,
                        AclPermissionType.ALLOW)))
            .toList());
  }

  private static long produce(Map<String, String> properties) throws Exception {
    var producer =
        new KafkaProducer<>(
            Map.<String, Object>copyOf(properties), new StringSerializer(), new StringSerializer());
    try {
      return producer.send(new ProducerRecord<>(TOPIC, "delivered")).get().offset();
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  private static Set<String> listTopics(Map<String, String> properties) throws Exception {
    try (Admin admin = Admin.create(Map.copyOf(properties))) {
      return admin.listTopics().names().get();
    }
  }

  private static void setConfig(Cluster cluster, Node broker, String key, String value)
      throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(broker.getId()));
    AdminOperations.setConfig(cluster.getAdmin(), resource, key, value);
  }
}
