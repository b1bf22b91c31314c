package io.towline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.storage.disk.LocalDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InheritedTimestampLimitTest {
  private static final String KEY = "log.message.timestamp.after.max.ms";
  private static final String UNLIMITED = Long.toString(Long.MAX_VALUE);

  @TempDir Path directory;

  @Test
  void keepsTheDefaultOfTheLatestStockPredecessor() {
    assertThat(resolveLimit(Map.of(), null)).isNull();
    assertThat(resolveLimit(Map.of(), createStockBroker(21))).isEqualTo(UNLIMITED);
    assertThat(resolveLimit(Map.of(), null)).isEqualTo(UNLIMITED);
    assertThat(resolveLimit(Map.of(), createStockBroker(25))).isNull();
    assertThat(resolveLimit(Map.of(), null)).isNull();
  }

  @Test
  void prefersTheConfiguredLimit() {
    assertThat(resolveLimit(Map.of(KEY, "5"), createStockBroker(21))).isEqualTo("5");
  }

  private @Nullable String resolveLimit(Map<String, String> values, @Nullable Broker predecessor) {
    Config config =
        new Config("test", Map.of("log.dirs", directory.toString())).withOverrides(values);
    return InheritedTimestampLimit.applyDefault(LocalDisk.INSTANCE, config, predecessor)
        .values()
        .get(KEY);
  }

  private static @Nullable Broker createStockBroker(int maxLevel) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setFeatures(
                List.of(new SupportedFeature("metadata.version", (short) 1, (short) maxLevel)))
            .build());
    return builder.build().getBroker(1);
  }
}
