package io.towline.plugins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigProviders;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.config.ConfigData;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownProviderBugsTest {
  /** Generates another pair of a key and its certificate for each call. */
  public static final class PairProvider implements ConfigProvider {
    private static final AtomicInteger CALL_COUNT = new AtomicInteger();

    @Override
    public void configure(Map<String, ?> parameters) {}

    @Override
    public ConfigData get(String path) {
      String pairId = "pair-" + CALL_COUNT.incrementAndGet();
      return new ConfigData(Map.of("key", pairId, "certificate", pairId));
    }

    @Override
    public ConfigData get(String path, Set<String> names) {
      return get(path);
    }

    @Override
    public void close() {}
  }

  // journal/bugs/network/N-696-provider-differences.md
  @Test
  void resolvesTheReferencesOfOnePathWithOneCall() {
    var config =
        new Config(
            "test",
            Map.of(
                "config.providers", "pairs",
                "config.providers.pairs.class", PairProvider.class.getName(),
                "towline.plugin.timeout.ms", "600000"));

    String[] pairIds =
        ConfigProviders.resolveDynamicValue(
                config, "ssl.keystore.key", "${pairs:node:key} ${pairs:node:certificate}")
            .split(" ", -1);
    assertThat(pairIds).hasSize(2).allMatch(id -> id.startsWith("pair-"));

    assertThatThrownBy(() -> assertThat(pairIds[1]).isEqualTo(pairIds[0]))
        .isInstanceOf(AssertionError.class);
  }
}
