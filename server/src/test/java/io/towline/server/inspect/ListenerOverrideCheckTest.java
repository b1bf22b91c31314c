package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ListenerOverrideCheckTest {
  private static final Config FILE = new Config("broker.properties", Map.of("node.id", "1"));
  private static final String VALUE = "hunter2";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ssl.client.auth",
        "listener.name.client.ssl.enabled.protocols",
        "listener.name.client.plain.sasl.jaas.config",
        "sasl.enabled.mechanisms",
        "principal.builder.class",
        "listeners"
      })
  void refusesAValueThatTheFileLacks(String key) {
    MetadataImage image = createImage("1", key);
    for (Config file : new Config[] {FILE, FILE.withOverrides(Map.of(key, "other"))}) {
      assertThatThrownBy(() -> ListenerOverrideCheck.requireFileValues(file, image))
          .isInstanceOf(BrokerStartException.class)
          .hasMessageContaining(key)
          .hasMessageNotContaining(VALUE);
    }
    Config updatedFile = FILE.withOverrides(Map.of(key, VALUE));
    assertThatCode(() -> ListenerOverrideCheck.requireFileValues(updatedFile, image))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({
    "1, listener.name.client.ssl.keystore.location",
    "1, ssl.keystore.location",
    "1, listener.name.client.num.network.threads",
    "1, num.io.threads",
    "2, ssl.client.auth",
    "'', ssl.client.auth"
  })
  void acceptsAValueThatChangesNoAuthenticationAtTheSwap(String resourceName, String key) {
    MetadataImage image = createImage(resourceName, key);
    assertThatCode(() -> ListenerOverrideCheck.requireFileValues(FILE, image))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsAnyValueOnceTowlineHasRegistered() {
    MetadataImageBuilder builder = createImage("1", "ssl.client.auth").toBuilder();
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setIncarnationId(IncarnationIds.generateWithLeases(new Random(1)))
            .build());
    assertThatCode(() -> ListenerOverrideCheck.requireFileValues(FILE, builder.build()))
        .doesNotThrowAnyException();
  }

  private static MetadataImage createImage(String resourceName, String key) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new ConfigRecord(ConfigResource.BROKER, resourceName, key, VALUE));
    return builder.build();
  }
}
