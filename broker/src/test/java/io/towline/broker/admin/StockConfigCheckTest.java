package io.towline.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.StockRelease;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StockConfigCheckTest {
  private static final Config FILE =
      new Config(
          "node.properties",
          Map.of(
              "node.id", "1",
              "log.dirs", "/data",
              "process.roles", "broker",
              "listeners", "CLIENT://127.0.0.1:9092,INTERNAL://127.0.0.1:9093",
              "listener.security.protocol.map", "CLIENT:SSL,INTERNAL:SSL,CONTROLLER:SSL",
              "inter.broker.listener.name", "INTERNAL",
              "controller.listener.names", "CONTROLLER"));

  /** The expected releases are those whose real brokers did not apply these cluster defaults. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          num.io.threads=3 | 3.9 4.0 4.4
          num.io.threads=4 |
          num.io.threads=16 |
          num.io.threads=17 | 3.9 4.0 4.4
          num.network.threads=1 |
          num.network.threads=6 |
          num.network.threads=7 | 3.9 4.0 4.4
          listener.name.client.num.network.threads=6 |
          listener.name.client.num.network.threads=7 | 3.9 4.0 4.4
          listener.name.controller.num.network.threads=7 |
          num.replica.fetchers=2 |
          num.replica.fetchers=3 | 3.9 4.0 4.4
          num.recovery.threads.per.data.dir=1 |
          num.recovery.threads.per.data.dir=2 |
          num.recovery.threads.per.data.dir=3 | 3.9
          num.recovery.threads.per.data.dir=4 | 3.9
          num.recovery.threads.per.data.dir=5 | 3.9 4.0 4.4
          background.threads=4 | 3.9 4.0 4.4
          background.threads=5 |
          background.threads=20 |
          background.threads=21 | 3.9 4.0 4.4
          log.cleaner.threads=2 |
          log.cleaner.threads=3 | 3.9 4.0 4.4
          remote.log.reader.threads=4 | 4.0 4.4
          remote.log.reader.threads=20 |
          remote.log.reader.threads=21 | 4.0 4.4
          remote.log.manager.copier.thread.pool.size=4 | 4.0 4.4
          remote.log.manager.copier.thread.pool.size=20 |
          remote.log.manager.copier.thread.pool.size=21 | 4.0 4.4
          remote.log.manager.expiration.thread.pool.size=4 | 4.0 4.4
          remote.log.manager.expiration.thread.pool.size=20 |
          remote.log.manager.expiration.thread.pool.size=21 | 4.0 4.4
          remote.log.manager.follower.thread.pool.size=4 |
          remote.log.manager.follower.thread.pool.size=5 | 4.4
          log.cleaner.dedupe.buffer.size=1048576 | 3.9 4.0 4.4
          log.cleaner.dedupe.buffer.size=1048577 |
          log.cleaner.dedupe.buffer.size=2000000;log.cleaner.threads=2 | 3.9 4.0 4.4
          max.connections=0 | 3.9 4.0 4.4
          max.connection.creation.rate=0 | 3.9 4.0 4.4
          listener.name.internal.max.connections=0 | 3.9 4.0 4.4
          listener.name.controller.max.connections=0 |
          max.connections.per.ip=0;max.connections.per.ip.overrides=127.0.0.1:100 |
          group.consumer.assignment.interval.ms=1048576 |
          group.share.assignment.interval.ms=1048576 |
          group.streams.assignment.interval.ms=1048576 |
          log.local.retention.ms=-1 | 3.9 4.0 4.4
          log.local.retention.ms=604800000 |
          log.local.retention.ms=604800001 | 3.9 4.0 4.4
          log.local.retention.ms=-1;log.retention.ms=-1 |
          log.local.retention.bytes=5 |
          log.local.retention.bytes=5;log.retention.bytes=4 | 3.9 4.0 4.4
          log.local.retention.bytes=-1;log.retention.bytes=4 | 3.9 4.0 4.4
          log.local.retention.bytes=4;log.retention.bytes=4 |
          log.remote.copy.lag.ms=604800000 |
          log.remote.copy.lag.ms=604800001 | 4.4
          log.remote.copy.lag.ms=6;log.local.retention.ms=5 | 4.4
          log.remote.copy.lag.bytes=5 |
          log.remote.copy.lag.bytes=5;log.retention.bytes=4 | 4.4
          log.cleanup.policy=compact,compact | 4.4
          log.cleanup.policy=compact,delete |
          log.cleanup.policy= |
          log.cleaner.io.buffer.size=0 |
          log.cleaner.io.buffer.load.factor=0 | 3.9 4.0
          log.cleaner.io.max.bytes.per.second=0 |
          log.cleaner.min.compaction.lag.ms=5;log.cleaner.max.compaction.lag.ms=4 |
          towline.retention.paused=false |
          max.connections.per.ip=0 | 3.9 4.0 4.4
          """)
  void rejectsTheDefaultsThatStockRejects(String defaults, @Nullable String expectedReleases) {
    assertThat(listRejectingReleases(FILE, MetadataImage.EMPTY, createImage(defaults, "")))
        .isEqualTo(Objects.requireNonNullElse(expectedReleases, ""));
  }

  @ParameterizedTest
  @CsvSource({
    "num.io.threads=32, num.io.threads=16, ''",
    "num.io.threads=16, num.io.threads=4, 3.9 4.0 4.4",
    "num.io.threads=16, num.io.threads=32, 3.9 4.0 4.4",
    "num.io.threads=many, '', ''",
    "'', listener.name.client.max.connections=100, ''",
    "'', listener.name.client.max.connections.per.ip=100;max.connections=1000, 3.9 4.0 4.4",
    "'', cordoned.log.dirs=/data, ''",
    "'', cordoned.log.dirs=/removed, 4.4"
  })
  void appliesDefaultsAndOwnValuesInEitherOrder(
      String defaults, String ownValues, String expectedReleases) {
    assertThat(listRejectingReleases(FILE, MetadataImage.EMPTY, createImage(defaults, ownValues)))
        .isEqualTo(expectedReleases);
  }

  @Test
  void comparesWithTheFile() {
    Config file = FILE.withOverrides(Map.of("num.io.threads", "32", "log.retention.hours", "1"));

    assertThat(listRejectedValues(file, "num.io.threads=64;log.local.retention.ms=3600000"))
        .isEmpty();
    assertThat(listRejectedValues(file, "num.io.threads=8;log.local.retention.ms=3600001"))
        .containsExactly(
            "num.io.threads=8 (expected 16 to 64)",
            "log.local.retention.ms=3600001 (expected 0 to 3600000)");
  }

  @Test
  void comparesWithTheSnapshotOnlyForTheReleaseThatReadsIt() {
    MetadataImage snapshot = createImage("num.replica.fetchers=4", "");

    assertThat(listRejectingReleases(FILE, snapshot, snapshot)).isEqualTo("3.9 4.0");
    assertThat(listRejectingReleases(FILE, snapshot, createImage("log.retention.ms=-1", "")))
        .isEqualTo("4.4");
    assertThat(listRejectingReleases(FILE, snapshot, createImage("num.replica.fetchers=2", "")))
        .isEmpty();
  }

  // Expected to fail: journal/bugs/migration/M-1371-stock-ignores-other-configs.md
  @ParameterizedTest
  @CsvSource({
    "metric.reporters=missing.Reporter, ''",
    "'', listener.name.client.ssl.keystore.location=/missing.jks"
  })
  void rejectsAPlugInOrAKeyStoreThatStockCannotLoad(String defaults, String ownValues) {
    String releases =
        listRejectingReleases(FILE, MetadataImage.EMPTY, createImage(defaults, ownValues));

    assertThatThrownBy(() -> assertThat(releases).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void loadsNoListenerKeyFromTheSnapshot() {
    MetadataImage image = createImage("listener.name.client.num.network.threads=8", "");

    assertThat(listRejectingReleases(FILE, image, image)).isEqualTo("3.9 4.0 4.4");
  }

  private static List<String> listRejectedValues(Config file, String defaults) {
    return StockConfigCheck.listRejectedValues(
        StockRelease.V4_4, file, MetadataImage.EMPTY, createImage(defaults, ""));
  }

  private static String listRejectingReleases(
      Config file, MetadataImage snapshot, MetadataImage image) {
    return Arrays.stream(StockRelease.values())
        .filter(release ->
            !StockConfigCheck.listRejectedValues(release, file, snapshot, image).isEmpty())
        .map(StockRelease::toString)
        .collect(Collectors.joining(" "));
  }

  /** Each argument has pairs {@code KEY=VALUE}, separated by semicolons. */
  private static MetadataImage createImage(String defaults, String ownValues) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    Map.of("", defaults, "1", ownValues)
        .forEach((name, pairs) ->
            Arrays.stream(pairs.split(";", -1))
                .filter(pair -> !pair.isEmpty())
                .map(pair -> pair.split("=", 2))
                .forEach(pair ->
                    builder.replay(
                        new ConfigRecord(ConfigResource.BROKER, name, pair[0], pair[1]))));
    return builder.build();
  }
}
