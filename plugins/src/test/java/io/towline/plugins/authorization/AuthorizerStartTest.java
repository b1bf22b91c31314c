package io.towline.plugins.authorization;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

// journal/bugs/network/N-428-failed-authorizer-start.md
class AuthorizerStartTest {
  private static volatile CompletableFuture<Void> listenerStart;

  /** Its listener is ready once the test says so. */
  public static final class DelayedAuthorizer extends StandardAuthorizer {
    @Override
    public Map<Endpoint, ? extends CompletionStage<Void>> start(AuthorizerServerInfo server) {
      return Map.of(server.interBrokerEndpoint(), listenerStart);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsARunningNodeIfTheStartFails(boolean isClosed) throws InterruptedException {
    listenerStart = new CompletableFuture<>();
    var config =
        new Config(
            "test",
            Map.of(
                "node.id", "1",
                "process.roles", "controller",
                "listeners", "CONTROLLER://127.0.0.1:9093",
                "controller.listener.names", "CONTROLLER",
                "authorizer.class.name", DelayedAuthorizer.class.getName()));
    var uncaughtFailure = new AtomicReference<Throwable>();
    try (var metrics = new Metrics()) {
      var plugin = new AuthorizerPlugin(config, "cluster", metrics);
      if (isClosed) {
        plugin.close();
      }
      Thread.ofPlatform()
          .uncaughtExceptionHandler((_, failure) -> uncaughtFailure.set(failure))
          .start(() -> listenerStart.completeExceptionally(new IllegalStateException("no policy")))
          .join();
      if (isClosed) {
        assertThat(uncaughtFailure).hasNullValue();
      } else {
        plugin.close();
        assertThat(uncaughtFailure.get()).hasRootCauseMessage("no policy");
      }
    }
  }
}
