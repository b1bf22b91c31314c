package io.towline.plugins.authorization;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.junit.jupiter.api.Test;

class NodeGrantsTest {
  private static final RequestInfo HEARTBEAT =
      new RequestInfo(
          new Caller(
              Principal.ofUser("broker", false),
              InetAddress.getLoopbackAddress(),
              Authorizer.DISABLED),
          "CONTROLLER",
          SecurityProtocol.PLAINTEXT,
          ApiKey.BROKER_HEARTBEAT.id(),
          0,
          "",
          0);

  private static volatile CompletableFuture<AuthorizationResult> answer;

  /** Blocks until the test completes its answer. */
  public static final class ScriptedAuthorizer extends StandardAuthorizer {
    @Override
    public List<AuthorizationResult> authorize(
        AuthorizableRequestContext context, List<Action> actions) {
      return List.of(answer.join());
    }
  }

  @Test
  void keepsAGrantUntilTheAuthorizerDeniesIt() {
    var config =
        new Config(
            "test",
            Map.of(
                "node.id",
                "1",
                "process.roles",
                "controller",
                "listeners",
                "CONTROLLER://127.0.0.1:9093",
                "controller.listener.names",
                "CONTROLLER",
                "authorizer.class.name",
                ScriptedAuthorizer.class.getName(),
                "towline.plugin.timeout.ms",
                "600000"));
    try (var metrics = new Metrics();
        var plugin = new AuthorizerPlugin(config, "cluster", metrics)) {
      var grants = new NodeGrants(plugin);
      answer = CompletableFuture.completedFuture(AuthorizationResult.ALLOWED);
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isTrue();

      answer = new CompletableFuture<>();
      grants.recordAclChange();
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).as("while it hangs").isTrue();
      assertThat(grants.decideClusterAction(HEARTBEAT, true)).isCompletedWithValue(true);

      answer.completeExceptionally(new IllegalStateException("no directory"));
      grants.recordAclChange();
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).as("while it throws").isTrue();

      answer = CompletableFuture.completedFuture(AuthorizationResult.DENIED);
      long deadlineNanos = System.nanoTime() + SECONDS.toNanos(60);
      while (grants.decideClusterAction(HEARTBEAT, true).join()) {
        assertThat(System.nanoTime() - deadlineNanos).as("the wait for the denial").isNegative();
      }
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isFalse();
    }
  }
}
