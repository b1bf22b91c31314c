package io.towline.systemtests.plugins;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Security;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Strimzi's OAuth handlers, principal builder, quota callback and metrics reporter, from Maven
 * Central.
 */
class StrimziPluginTest {
  private static final String OAUTH = "io.strimzi.kafka.oauth.";

  @Test
  void keepsItsDecisionsThroughASwapAndARollback(@TempDir Path directory) throws Throwable {
    Path libraries = directory.resolve("strimzi");
    ChildProcess.run(
            new ProcessBuilder(
                "mvn",
                "-q",
                "-B",
                "-f",
                Distribution.getRepositoryRoot().resolve("system-tests/strimzi/pom.xml").toString(),
                "dependency:copy-dependencies",
                "-DexcludeGroupIds=org.slf4j",
                "-DoutputDirectory=" + libraries,
                "-DmarkersDirectory=" + directory),
            directory)
        .requireSuccess();
    try (var ports = PortBlock.reserve();
        var provider = new IdentityProvider()) {
      Function<Node, String> reporterUrl =
          node ->
              "http://%s:%d"
                  .formatted(PortBlock.HOST, ports.getPort(node.getId() % 10 + node.getId() / 100));
      var builder =
          new ClusterBuilder(directory)
              .addControllers(1, Distribution.STOCK_4_4)
              .setClientLogin(provider::buildLogin);
      try (Cluster cluster =
          SwapScenario.startCluster(
              builder,
              node -> buildProperties(provider, reporterUrl.apply(node)),
              "",
              libraries + "/*")) {
        SwapScenario.swapAndRollBack(
            cluster,
            () -> provider.tryTokens(cluster),
            IdentityProvider.getExpectedOutcomes(),
            () -> {
              for (Node node : cluster.getNodes()) {
                cluster.waitUntil(
                    "the reporter of " + node,
                    () ->
                        readText(reporterUrl.apply(node) + "/metrics")
                            .contains("kafka_server_raft_metrics_current_leader"));
              }
              checkQuota(cluster);
            });
      }
    }
  }

  private static void checkQuota(Cluster cluster) throws Exception {
    var acl =
        new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, "limited", PatternType.LITERAL),
            new AccessControlEntry("User:guest", "*", AclOperation.WRITE, AclPermissionType.ALLOW));
    cluster.getAdmin().createTopics(List.of(new NewTopic("limited", 1, (short) 2))).all().get();
    cluster.getAdmin().createAcls(List.of(acl)).all().get();
    SwapScenario.waitUntilThrottled(cluster, "guest", "limited");
  }

  private static String readText(String url) throws IOException {
    try (InputStream input = URI.create(url).toURL().openStream()) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static Map<String, String> buildProperties(
      IdentityProvider provider, String reporterUrl) {
    var properties = new HashMap<String, String>();
    properties.put(
        "listener.security.protocol.map", "CONTROLLER:SASL_PLAINTEXT,BROKER:SASL_PLAINTEXT");
    properties.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
    properties.put("principal.builder.class", OAUTH + "server.OAuthKafkaPrincipalBuilder");
    properties.put("sasl.enabled.mechanisms", "OAUTHBEARER");
    properties.put("sasl.mechanism.inter.broker.protocol", "OAUTHBEARER");
    properties.put("sasl.mechanism.controller.protocol", "OAUTHBEARER");
    for (String prefix :
        List.of("listener.name.controller.oauthbearer.", "listener.name.broker.oauthbearer.")) {
      properties.put(
          prefix + "sasl.jaas.config",
          IdentityProvider.MODULE
              + "oauth.client.id=node oauth.client.secret=secret oauth.token.endpoint.uri=\"%s\" oauth.jwks.endpoint.uri=\"%s\" oauth.valid.issuer.uri=\"%s\" oauth.custom.claim.check=\"@.aud == '%s'\";"
                  .formatted(
                      provider.getUrl("token"),
                      provider.getUrl("jwks"),
                      IdentityProvider.ISSUER,
                      IdentityProvider.AUDIENCE));
      properties.put(
          prefix + "sasl.server.callback.handler.class",
          OAUTH + "server.JaasServerOauthValidatorCallbackHandler");
      properties.put(
          prefix + "sasl.login.callback.handler.class",
          OAUTH + "client.JaasClientOauthLoginCallbackHandler");
    }
    properties.put("client.quota.callback.class", "io.strimzi.kafka.quotas.StaticQuotaCallback");
    properties.put("client.quota.callback.static.produce", "100000");
    properties.put(
        "client.quota.callback.static.excluded.principal.name.list", "User:" + Security.NODE_USER);
    properties.put("client.quota.callback.static.storage.check-interval", "0");
    properties.put(
        "client.quota.callback.static.kafka.admin.bootstrap.servers",
        URI.create(reporterUrl).getAuthority());
    properties.put(
        "metric.reporters", "io.strimzi.kafka.metrics.prometheus.ServerKafkaMetricsReporter");
    properties.put("prometheus.metrics.reporter.listener", reporterUrl);
    return properties;
  }
}
