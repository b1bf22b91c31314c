package io.towline.plugins;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.config.ConfigProviders;
import io.towline.config.ProviderException;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.config.NodeOverrides;
import io.towline.network.Network;
import io.towline.node.NetworkReconfigurer;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.metadata.ConfigRecord;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.config.ConfigData;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProviderAdapterTest {
  private static final String KEY = "listener.name.client.ssl.keystore.key";
  private static final String CHAIN = "listener.name.client.ssl.keystore.certificate.chain";

  /** Generates another pair of a key and its certificate for each call. */
  public static final class PairProvider implements ConfigProvider {
    private static final AtomicBoolean HAS_OUTAGE = new AtomicBoolean(true);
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
      if (path.equals("unavailable")
          || (path.equals("recovering") && HAS_OUTAGE.getAndSet(false))) {
        throw new IllegalStateException("connection refused");
      }
      var values = new HashMap<>(get(path).data());
      values.keySet().retainAll(names);
      return new ConfigData(values);
    }

    @Override
    public void close() {}
  }

  // journal/bugs/network/N-696-provider-differences.md
  @Test
  void resolvesTheReferencesOfOnePathWithOneCall(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("node.properties"));
    Config declaration = createConfig();
    Map<String, String> references =
        Map.of(KEY, "${pairs:node:key}", CHAIN, "${pairs:node:certificate}");

    for (Config config :
        List.of(
            ConfigFile.load(file, declaration.withOverrides(references).values()),
            new NodeOverrides(declaration, Map.of(), references).resolveConfig(_ -> true))) {
      assertThat(config.values().get(KEY))
          .startsWith("pair-")
          .isEqualTo(config.values().get(CHAIN));
    }
  }

  // journal/bugs/network/N-690-provider-outage-exit-status.md
  @Test
  void distinguishesAnOutageFromAMissingValue() {
    assertThatThrownBy(() ->
            ConfigProviders.resolveDynamicValue(createConfig(), KEY, "${pairs:unavailable:key}"))
        .isInstanceOf(ProviderException.class)
        .hasMessageContainingAll(KEY, "connection refused");
    assertThatThrownBy(
            () -> ConfigProviders.resolveDynamicValue(createConfig(), KEY, "${pairs:node:other}"))
        .isExactlyInstanceOf(ConfigException.class);
  }

  @Test
  void resolvesTheOtherPathsDuringAnOutage() {
    var overrides =
        new NodeOverrides(
            createConfig(),
            Map.of(),
            Map.of(KEY, "${pairs:unavailable:key}", CHAIN, "${pairs:node:key}"));

    Map<String, String> values = overrides.resolveConfig(_ -> true).values();

    assertThat(values.get(KEY)).isEqualTo("${pairs:unavailable:key}");
    assertThat(values.get(CHAIN)).startsWith("pair-");
  }

  @Test
  void appliesADynamicValueAfterAnOutage() throws InterruptedException {
    var appliedConfigs = new LinkedBlockingQueue<Config>();
    var network =
        (Network)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Network.class},
                (_, _, arguments) ->
                    arguments[0] instanceof Config next && appliedConfigs.add(next));
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new ConfigRecord(ConfigResource.BROKER, "1", KEY, "${pairs:recovering:key}"));

    new NetworkReconfigurer(createConfig(), network)
        .handleUpdate(new MetadataUpdate(builder.build(), 0, /* isCaughtUp= */ true));

    assertThat(appliedConfigs.take().values().get(KEY)).isEqualTo("${pairs:recovering:key}");
    assertThat(appliedConfigs.poll(120, SECONDS).values().get(KEY)).startsWith("pair-");
  }

  private static Config createConfig() {
    return new Config(
        "test",
        Map.of(
            "node.id", "1",
            "config.providers", "pairs",
            "config.providers.pairs.class", PairProvider.class.getName(),
            "towline.plugin.timeout.ms", "600000"));
  }
}
