package io.towline.plugins.authorization;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NodeGrantsTest {
  private static final RequestInfo HEARTBEAT = describeRequest(ApiKey.BROKER_HEARTBEAT);

  private static final Config CONFIG =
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

  private static volatile CompletableFuture<AuthorizationResult> answer;

  /** Allows a vote, and otherwise blocks until the test completes its answer. */
  public static final class ScriptedAuthorizer extends StandardAuthorizer {
    @Override
    public List<AuthorizationResult> authorize(
        AuthorizableRequestContext context, List<Action> actions) {
      return List.of(
          context.requestType() == ApiKey.VOTE.id() ? AuthorizationResult.ALLOWED : answer.join());
    }
  }

  @Test
  void keepsAGrantUntilTheAuthorizerDeniesIt() {
    try (var metrics = new Metrics();
        var plugin = new AuthorizerPlugin(CONFIG, "cluster", metrics)) {
      var grants = new NodeGrants(plugin, System::nanoTime);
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

  // journal/bugs/network/N-141-revoked-cluster-action-still-allowed.md
  @Test
  void waitsForASlowDenialBeforeItUsesAnOldGrant() {
    try (var metrics = new Metrics();
        var plugin = new AuthorizerPlugin(CONFIG, "cluster", metrics)) {
      var clockNanos = new AtomicLong();
      var grants = new NodeGrants(plugin, clockNanos::get);
      answer = CompletableFuture.completedFuture(AuthorizationResult.ALLOWED);
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isTrue();

      clockNanos.set(SECONDS.toNanos(4));
      answer =
          new CompletableFuture<AuthorizationResult>()
              .completeOnTimeout(AuthorizationResult.DENIED, 300, MILLISECONDS);
      long startNanos = System.nanoTime();
      boolean isAllowed = grants.decideClusterAction(HEARTBEAT, true).join();

      // On a slow machine, the denial can exceed the documented second.
      boolean hasTimedOut = System.nanoTime() - startNanos >= SECONDS.toNanos(1);
      assertThat(isAllowed && !hasTimedOut).as("allowed before the timeout").isFalse();
    }
  }

  // journal/bugs/network/N-422-failing-authorizer-keeps-cluster-action.md
  @Test
  void limitsTheApisAndTheDurationOfAGrantThatTheAuthorizerFailsToConfirm() {
    try (var metrics = new Metrics();
        var plugin = new AuthorizerPlugin(CONFIG, "cluster", metrics)) {
      var clockNanos = new AtomicLong();
      var grants = new NodeGrants(plugin, clockNanos::get);
      answer = CompletableFuture.completedFuture(AuthorizationResult.ALLOWED);
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isTrue();

      answer = CompletableFuture.failedFuture(new IllegalStateException("no such user"));
      clockNanos.addAndGet(MINUTES.toNanos(60));
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isTrue();
      for (ApiKey api : List.of(ApiKey.ENVELOPE, ApiKey.WRITE_TXN_MARKERS)) {
        assertThatThrownBy(grants.decideClusterAction(describeRequest(api), true)::join)
            .hasRootCauseMessage("no such user");
      }

      // A slow machine can deliver the first failure after a step of the clock.
      long deadlineNanos = System.nanoTime() + SECONDS.toNanos(60);
      while (grants.decideClusterAction(HEARTBEAT, true).exceptionally(_ -> false).join()) {
        assertThat(System.nanoTime() - deadlineNanos).as("the wait for the expiry").isNegative();
        clockNanos.addAndGet(MINUTES.toNanos(1));
      }
      assertThat(clockNanos.get()).isGreaterThanOrEqualTo(MINUTES.toNanos(70));

      answer = CompletableFuture.completedFuture(AuthorizationResult.ALLOWED);
      assertThat(grants.decideClusterAction(describeRequest(ApiKey.ENVELOPE), true).join())
          .isTrue();
      assertThat(grants.decideClusterAction(HEARTBEAT, true)).isCompletedWithValue(true);
    }
  }

  // journal/bugs/network/N-871-clients-use-node-threads.md
  @ParameterizedTest
  @EnumSource(names = {"LIST_GROUPS", "OFFSET_FOR_LEADER_EPOCH"})
  void decidesAFirstGrantWhileTheRequestsOfClientsHang(ApiKey api) {
    try (var metrics = new Metrics();
        var plugin = new AuthorizerPlugin(CONFIG, "cluster", metrics)) {
      var grants = new NodeGrants(plugin, System::nanoTime);
      answer = CompletableFuture.completedFuture(AuthorizationResult.DENIED);
      assertThat(grants.decideClusterAction(HEARTBEAT, true).join()).isFalse();
      answer = new CompletableFuture<>();
      for (int index = 0; index < 100; index++) {
        var _ = grants.decideClusterAction(describeRequest(api), false);
      }

      try {
        assertThat(grants.decideClusterAction(describeRequest(ApiKey.VOTE), true))
            .succeedsWithin(60, SECONDS)
            .isEqualTo(true);
      } finally {
        answer.complete(AuthorizationResult.DENIED);
      }
    }
  }

  private static RequestInfo describeRequest(ApiKey api) {
    return new RequestInfo(
        new Caller(
            Principal.ofUser("broker", false),
            InetAddress.getLoopbackAddress(),
            Authorizer.DISABLED),
        "CONTROLLER",
        SecurityProtocol.PLAINTEXT,
        api.id(),
        0,
        "",
        0);
  }
}
