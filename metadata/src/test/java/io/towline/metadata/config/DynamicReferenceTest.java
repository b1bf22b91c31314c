package io.towline.metadata.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.ApiException;
import io.towline.protocol.metadata.ConfigRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DynamicReferenceTest {
  private static final Config NODE = new Config("node.properties", Map.of("node.id", "1"));
  private static final Map<String, String> PROVIDER =
      Map.of(
          "config.providers", "file",
          "config.providers.file.class",
              "org.apache.kafka.common.config.provider.FileConfigProvider");

  private Path valueFile;

  @BeforeEach
  void writeValues(@TempDir Path directory) throws IOException {
    valueFile = Files.writeString(directory.resolve("values"), "year=31536000000\nword=secret\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resolvesRetentionWithAStaticOrADynamicProvider(boolean isStatic) {
    var values = new HashMap<>(isStatic ? Map.<String, String>of() : PROVIDER);
    values.put("log.retention.ms", createReference("year"));
    var configs = new EffectiveConfigs(isStatic ? NODE.withOverrides(PROVIDER) : NODE);

    assertThat(configs.getTopicValue(storeDefaults(values), "orders", TopicConfigs.RETENTION_MS))
        .isEqualTo(31_536_000_000L);
  }

  @ParameterizedTest
  @CsvSource({"absent,", "word,", "year,/elsewhere"})
  void deletesNothingWhileAReferenceGivesNoValidValue(String name, String allowedPath) {
    String allowedPathsKey = "config.providers.file.param.allowed.paths";
    var configs =
        new EffectiveConfigs(
            NODE.withOverrides(PROVIDER)
                .withOverrides(
                    Map.of(
                        "log.retention.bytes",
                        "5",
                        allowedPathsKey,
                        Objects.toString(allowedPath, ""))));
    String reference = createReference(name);
    MetadataImage image =
        storeDefaults(
            Map.of(
                "log.retention.ms",
                reference,
                "log.retention.bytes",
                reference,
                "log.cleanup.policy",
                reference,
                allowedPathsKey,
                "/"));

    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_MS)).isEqualTo(-1);
    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_BYTES)).isEqualTo(-1);
    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.CLEANUP_POLICY)).isEmpty();
    assertThat(configs.describe(image, TopicConfigs.KEYS, Map.of()).toString())
        .doesNotContain("secret");
  }

  @Test
  void refusesTextThatOnlyResemblesAReference() {
    assertThatThrownBy(() ->
            BrokerConfigs.validateValue(MetadataImage.EMPTY, "log.retention.ms", "${RETENTION}"))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void survivesALongVariableNameAndAClientsPattern() {
    MetadataImage image =
        storeDefaults(
            Map.of(
                "config.providers", "env",
                "config.providers.env.class",
                    "org.apache.kafka.common.config.provider.EnvVarConfigProvider",
                "config.providers.env.param.allowlist.pattern", "([A-Z]|_)*",
                "log.retention.ms", "${env:%s}".formatted("A".repeat(500)),
                "log.retention.bytes", "${env:%s}".formatted("A".repeat(30_000))));
    var configs = new EffectiveConfigs(NODE);

    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_MS)).isEqualTo(-1);
    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_BYTES)).isEqualTo(-1);
  }

  private String createReference(String name) {
    return "${file:%s:%s}".formatted(valueFile, name);
  }

  private static MetadataImage storeDefaults(Map<String, String> values) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    values.forEach(
        (key, value) -> builder.replay(new ConfigRecord(ConfigResource.BROKER, "", key, value)));
    return builder.build();
  }
}
