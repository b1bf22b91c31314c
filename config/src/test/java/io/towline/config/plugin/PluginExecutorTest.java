package io.towline.config.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ProviderException;
import io.towline.config.Setting;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class PluginExecutorTest {
  @Test
  void failsOnlyTheCallThatThrowsAnError() {
    try (var executor = new PluginExecutor("test", 1, 60_000)) {
      var failed =
          executor.submit(() -> {
            throw new NoClassDefFoundError("example/Missing");
          });

      assertThatThrownBy(failed::join).hasCauseInstanceOf(NoClassDefFoundError.class);
      assertThat(executor.submit(() -> 1).join()).isOne();
    }
  }

  @Test
  void replacesAThreadThatIgnoresItsInterrupt() {
    var release = new CompletableFuture<Integer>();
    try (var executor = new PluginExecutor("test", 1, 1000)) {
      var blocked = executor.submit(release::join);

      assertThatThrownBy(blocked::join).hasCauseInstanceOf(TimeoutException.class);
      assertThat(executor.submit(() -> 1).join()).isOne();
      release.complete(0);
      assertThat(executor.submit(Thread::interrupted).join()).isFalse();
    }
  }

  @Test
  void namesTheKeyAndTheCauseOfAFailedStart() {
    var setting = Setting.defineString("example.class", null, "");
    var config = new Config("node.properties", Map.of("example.class", "example.Policy"));
    try (var executor = new PluginExecutor("test", 1, config)) {
      assertThatThrownBy(() ->
              executor.start(
                  config,
                  setting,
                  () -> {
                    throw new IllegalStateException("no rules");
                  }))
          .isInstanceOf(ProviderException.class)
          .hasMessageContainingAll("example.class=example.Policy", "no rules");
    }
  }
}
