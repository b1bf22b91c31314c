package io.towline.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse.ApiVersion;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.WireCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every API denies a user without ACLs, logs that, and stores nothing. */
// journal/bugs/network/N-420-denied-request-has-effects.md
class DeniedRequestTest {
  private static final String TOPIC = "orders";
  private static final String DENIAL_TEXT = " to User:" + Security.APPLICATION_USER;

  /** A node's own write can coincide with some attempts. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** These need no permission, filter their response, or refuse every caller. */
  private static final Set<ApiKey> OPEN_APIS =
      EnumSet.of(
          ApiKey.API_VERSIONS,
          ApiKey.SASL_HANDSHAKE,
          ApiKey.SASL_AUTHENTICATE,
          ApiKey.STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE,
          ApiKey.LIST_GROUPS,
          ApiKey.LIST_TRANSACTIONS,
          ApiKey.DESCRIBE_DELEGATION_TOKEN,
          ApiKey.RENEW_DELEGATION_TOKEN,
          ApiKey.EXPIRE_DELEGATION_TOKEN);

  private Cluster cluster;

  /** Prints the denials that it is told to log. */
  public static final class AuditingAuthorizer extends StandardAuthorizer {
    @Override
    public List<AuthorizationResult> authorize(
        AuthorizableRequestContext context, List<Action> actions) {
      List<AuthorizationResult> results = super.authorize(context, actions);
      for (int index = 0; index < actions.size(); index++) {
        if (results.get(index) == AuthorizationResult.DENIED && actions.get(index).logIfDenied()) {
          System.out.println("Denied " + actions.get(index) + " to " + context.principal());
        }
      }
      return results;
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {StandardAuthorizer.class, AuditingAuthorizer.class})
  void hasNoEffectAndIsLogged(Class<?> authorizer, @TempDir Path directory) throws Exception {
    try (Cluster formatted =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .enableSecurity()
            .disableBrokerTimeouts()
            .setProperty("metadata.max.idle.interval.ms", "3000")
            .setProperty("delegation.token.secret.key", "secret")
            .format()) {
      cluster = formatted;
      startNodes(authorizer);
      cluster.createTopics(new NewTopic(TOPIC, 1, (short) 1));
      var topics = cluster.getAdmin().describeTopics(List.of(TOPIC)).allTopicNames().get();
      Uuid topicId = Uuid.parse(topics.get(TOPIC).topicId().toString());

      var problems = new ArrayList<String>();
      for (Node node : cluster.getNodes()) {
        for (ApiVersion range : listApis(node)) {
          ApiKey api = ApiKey.findById(range.apiKey());
          boolean isOpen =
              OPEN_APIS.contains(api)
                  || (api == ApiKey.DESCRIBE_CLUSTER && cluster.getBrokers().contains(node));
          if (!isOpen && !checkApi(node, range, topicId, problems)) {
            problems.add("%s denies no %s".formatted(node, api));
          }
        }
      }

      assertThat(problems).isEmpty();
      assertThat(
              cluster
                  .getAdmin()
                  .listTopics(new ListTopicsOptions().listInternal(true))
                  .names()
                  .get())
          .containsExactly(TOPIC);
      var partition = new TopicPartition(TOPIC, 0);
      var offsets = cluster.getAdmin().listOffsets(Map.of(partition, OffsetSpec.latest()));
      assertThat(offsets.partitionResult(partition).get().offset()).isZero();
      cluster.requireNoCrash();
    }
  }

  private void startNodes(Class<?> authorizer) throws IOException {
    Path classPath = Distribution.getOutputDirectory("system-tests").resolve("test-classes");
    for (Node node : cluster.getNodes()) {
      node.setProperty("authorizer.class.name", authorizer.getName());
      node.setCommandEditor(
          command -> command.environment().put("CLASSPATH", classPath.toString()));
      node.start();
    }
    cluster.waitUntilServing();
  }

  private List<ApiVersion> listApis(Node node) throws IOException {
    try (var connection = connect(node)) {
      return connection.send(ApiVersionsRequest.DEFAULT, 3).apiKeys();
    }
  }

  /** Returns whether {@code node} denies a sample of the API. Others may be invalid. */
  private boolean checkApi(Node node, ApiVersion range, Uuid topicId, List<String> problems)
      throws Exception {
    Api<?, ?> api = Api.forKey(ApiKey.findById(range.apiKey()));
    boolean hasDenied = false;
    for (int version :
        new int[] {Math.max(api.minVersion(), range.minVersion()), range.maxVersion()}) {
      for (int number : new int[] {-1, 0}) {
        var request =
            (Request<?>)
                new SampleMessages(TOPIC, topicId, number).createValue(api.requestCodec().type());
        String description =
            "%s v%d with numbers %d on %s".formatted(api.key(), version, number, node);
        hasDenied |= checkRequest(node, request, version, description, problems);
      }
    }
    return hasDenied;
  }

  /** Returns whether {@code request} is denied. */
  private boolean checkRequest(
      Node node, Request<?> request, int version, String description, List<String> problems)
      throws Exception {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      long denialCount = countLoggedDenials();
      long highWatermark = cluster.describeQuorum().highWatermark();
      try (var connection = connect(node)) {
        if (!SampleMessages.hasDenial(connection.send(request, version))) {
          return false;
        }
      }
      cluster.waitUntil(
          "a logged denial of " + description, () -> countLoggedDenials() > denialCount);
      if (cluster.describeQuorum().highWatermark() == highWatermark) {
        return true;
      }
    }
    problems.add(description + " writes metadata");
    return true;
  }

  private long countLoggedDenials() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.readLog().lines())
        .filter(line -> line.contains("Denied ") && line.contains(DENIAL_TEXT))
        .count();
  }

  private WireConnection connect(Node node) throws IOException {
    return new WireConnection(
        node.getSocketAddress(),
        Waits.TIMEOUT,
        WireCredentials.load(cluster.buildSecurityProperties(Security.APPLICATION_USER)));
  }
}
