package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionCheckTest {
  private static final Config FILE = new Config("node.properties", Map.of("node.id", "1"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          log.retention.hours=168 | log.retention.ms=-1
          log.retention.hours=1 | log.retention.ms=3600001
          log.retention.bytes=100 | log.retention.bytes=101
          log.retention.bytes=100 | log.retention.bytes=-1
          log.cleanup.policy=delete | log.cleanup.policy=compact
          log.cleanup.policy=compact | log.cleanup.policy=delete
          log.cleanup.policy=compact,delete | log.cleanup.policy=compact
          log.cleanup.policy=delete | log.cleanup.policy=
          log.cleaner.delete.retention.ms=5 | log.cleaner.delete.retention.ms=6
          log.cleaner.min.compaction.lag.ms=5 | log.cleaner.min.compaction.lag.ms=6
          log.cleaner.max.compaction.lag.ms=5 | log.cleaner.max.compaction.lag.ms=6
          log.message.timestamp.type=CreateTime | log.message.timestamp.type=LogAppendTime
          """)
  void refusesAFileUntilItHasTheNamedValue(String fileValue, String dynamicValue) {
    Config file = FILE.withOverrides(parseValue(fileValue));
    for (MetadataImage image :
        List.of(createImage(dynamicValue, ""), createImage("", dynamicValue))) {
      assertThat(RetentionCheck.listFailures(file, image, image))
          .singleElement()
          .asString()
          .endsWith("into the file: " + dynamicValue);
      assertThat(
              RetentionCheck.listFailures(
                  file.withOverrides(parseValue(dynamicValue)), image, image))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          log.retention.hours=1 | log.retention.ms=3600000
          log.retention.hours=-1 | log.retention.ms=5
          log.retention.bytes=-1 | log.retention.bytes=-2
          log.retention.bytes=101 | log.retention.bytes=100
          log.cleanup.policy=delete | log.cleanup.policy=compact,delete
          log.retention.hours=1 | min.insync.replicas=3
          """)
  void acceptsAFileThatRemovesNoMore(String fileValue, String dynamicValue) {
    MetadataImage image = createImage(dynamicValue, "");

    assertThat(RetentionCheck.listFailures(FILE.withOverrides(parseValue(fileValue)), image, image))
        .isEmpty();
  }

  @Test
  void refusesAClusterDefaultBelowTheBrokersOwnValue() {
    MetadataImage image = createImage("log.retention.ms=5", "log.retention.ms=6");

    assertThat(RetentionCheck.listFailures(FILE, MetadataImage.EMPTY, image))
        .singleElement()
        .asString()
        .endsWith("own values. Make these the cluster defaults: log.retention.ms=6");
  }

  @ParameterizedTest
  @CsvSource({"log.retention.ms=5, ''", "'', log.retention.ms=5"})
  void refusesADeletedValueInTheSnapshot(String defaultValue, String ownValue) {
    MetadataImage snapshot = createImage(defaultValue, ownValue);

    assertThat(RetentionCheck.listFailures(FILE, snapshot, MetadataImage.EMPTY))
        .singleElement()
        .asString()
        .contains("metadata snapshot", "log.retention.ms=604800000");
  }

  @Test
  void refusesPausedRetention() {
    MetadataImage image = createImage("towline.retention.paused=true", "");

    assertThat(RetentionCheck.listFailures(FILE, image, image))
        .singleElement()
        .asString()
        .contains("towline.retention.paused=true");
  }

  /** Takes {@code KEY=VALUE}, or an empty text for no value. */
  private static Map<String, String> parseValue(String pair) {
    String[] parts = pair.split("=", 2);
    return pair.isEmpty() ? Map.of() : Map.of(parts[0], parts[1]);
  }

  private static MetadataImage createImage(String defaultValue, String ownValue) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    Map.of("", defaultValue, "1", ownValue)
        .forEach((name, pair) ->
            parseValue(pair)
                .forEach((key, value) ->
                    builder.replay(new ConfigRecord(ConfigResource.BROKER, name, key, value))));
    return builder.build();
  }
}
