package io.towline.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * GSSAPI with a real KDC between controllers and brokers, OAUTHBEARER between brokers, and both for
 * clients.
 */
class MechanismSwapTest {
  private static final String OAUTH = "org.apache.kafka.common.security.oauthbearer.";

  @TempDir Path directory;

  @Test
  void keepsItsDecisionsThroughASwapAndARollback() throws Throwable {
    var kdc = new SimpleKdcServer();
    try (var ports = PortBlock.reserve();
        var provider = new IdentityProvider()) {
      kdc.setWorkDir(directory.toFile());
      kdc.setKdcHost(PortBlock.HOST);
      kdc.setKdcTcpPort(ports.getPort(0));
      kdc.setAllowUdp(false);
      kdc.init();
      kdc.start();
      kdc.createAndExportPrincipals(
          directory.resolve("keytab").toFile(),
          "kafka/localhost",
          "guest",
          "NODE/admin",
          "unmapped/host");
      String javaOptions =
          "-Djava.security.krb5.conf=%s -Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=%s,%s"
              .formatted(
                  directory.resolve("krb5.conf"),
                  provider.getUrl("jwks"),
                  provider.getUrl("token"));
      var builder =
          new ClusterBuilder(directory)
              .addControllers(2, Distribution.STOCK_4_4)
              .setClientLogin(provider::buildLogin);
      try (Cluster cluster =
          SwapScenario.startCluster(
              builder,
              _ -> buildProperties(provider),
              javaOptions + " -Xlog:class+load:file=" + directory.resolve("classes-%p"),
              "")) {
        Map<String, String> expected = IdentityProvider.getExpectedOutcomes();
        expected.putAll(Map.of("guest", "false", "NODE/admin", "true"));
        SwapScenario.swapAndRollBack(
            cluster,
            () -> {
              Map<String, String> outcomes = provider.tryTokens(cluster);
              Stream.of("guest", "NODE/admin")
                  .forEach(name ->
                      outcomes.put(
                          name, IdentityProvider.tryLogin(cluster, buildKerberosLogin(name))));
              return outcomes;
            },
            expected,
            () -> {
              assertThat(IdentityProvider.tryLogin(cluster, buildKerberosLogin("unmapped/host")))
                  .isEqualTo("SaslAuthenticationException");
              for (Node node : cluster.getNodes()) {
                assertThat(Files.readAllLines(directory.resolve("classes-" + node.getPid())))
                    .as("the classes of a node without a plug-in")
                    .isNotEmpty()
                    .noneMatch(line -> line.contains("plugin-runtime"));
              }
            });
      }
    } finally {
      kdc.stop();
    }
  }

  private Map<String, String> buildKerberosLogin(String principal) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.kerberos.service.name",
        "kafka",
        "sasl.jaas.config",
        formatKerberosModule(principal));
  }

  private String formatKerberosModule(String principal) {
    return "com.sun.security.auth.module.Krb5LoginModule required refreshKrb5Config=true useKeyTab=true storeKey=true keyTab=\"%s\" principal=\"%s\";"
        .formatted(directory.resolve("keytab"), principal);
  }

  private Map<String, String> buildProperties(IdentityProvider provider) {
    var properties = new HashMap<String, String>();
    properties.put(
        "listener.security.protocol.map", "CONTROLLER:SASL_PLAINTEXT,BROKER:SASL_PLAINTEXT");
    properties.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    properties.put("sasl.enabled.mechanisms", "GSSAPI,OAUTHBEARER");
    properties.put("listener.name.controller.sasl.enabled.mechanisms", "GSSAPI");
    properties.put("sasl.mechanism.inter.broker.protocol", "OAUTHBEARER");
    properties.put("sasl.kerberos.service.name", "kafka");
    properties.put(
        "sasl.kerberos.principal.to.local.rules",
        "RULE:[2:$1](kafka)s/.*/node/,RULE:[2:$1/$2](.*admin)s/.admin//L,RULE:[1:$1]");
    properties.put(
        "listener.name.controller.gssapi.sasl.jaas.config",
        formatKerberosModule("kafka/localhost"));
    properties.put(
        "listener.name.broker.gssapi.sasl.jaas.config", formatKerberosModule("kafka/localhost"));
    String prefix = "listener.name.broker.oauthbearer.";
    properties.put(
        prefix + "sasl.jaas.config",
        IdentityProvider.MODULE + "clientId=\"node\" clientSecret=\"secret\";");
    properties.put(
        prefix + "sasl.server.callback.handler.class",
        OAUTH + "OAuthBearerValidatorCallbackHandler");
    properties.put(
        prefix + "sasl.login.callback.handler.class", OAUTH + "OAuthBearerLoginCallbackHandler");
    properties.put("sasl.oauthbearer.jwks.endpoint.url", provider.getUrl("jwks"));
    properties.put("sasl.oauthbearer.token.endpoint.url", provider.getUrl("token"));
    properties.put("sasl.oauthbearer.expected.audience", IdentityProvider.AUDIENCE);
    properties.put("sasl.oauthbearer.expected.issuer", IdentityProvider.ISSUER);
    properties.put("connections.max.reauth.ms", "5000");
    return properties;
  }
}
