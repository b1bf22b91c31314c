package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.server.client.RequestException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MinimumIsrTest {
  private static final String KEY = "min.insync.replicas";
  private static final int[] TWO_BROKERS = {1, 2};

  @Test
  void refusesToGuessAValueThatOnlyTheBrokersKnow() {
    var minimumIsr = new MinimumIsr(MetadataImage.EMPTY, createFile("controller"));

    assertThatThrownBy(() -> minimumIsr.isReachedBy("orders", TWO_BROKERS))
        .hasMessageContaining("only in the brokers' files");
  }

  @Test
  void readsABrokersFile() throws RequestException {
    var minimumIsr = new MinimumIsr(MetadataImage.EMPTY, createFile("broker"));

    assertThat(minimumIsr.isReachedBy("orders", TWO_BROKERS)).isFalse();
    assertThat(minimumIsr.isReachedBy("orders", new int[] {1, 2, 3})).isTrue();
  }

  @Test
  void appliesTheOverrideOfAnyBrokerThatCanLead() throws RequestException {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new ConfigRecord(ConfigResource.BROKER, "", KEY, "2"));
    builder.replay(new ConfigRecord(ConfigResource.BROKER, "2", KEY, "3"));
    var minimumIsr = new MinimumIsr(builder.build(), null);

    assertThat(minimumIsr.isReachedBy("orders", TWO_BROKERS)).isFalse();
    assertThat(minimumIsr.isReachedBy("orders", new int[] {1, 3})).isTrue();
    assertThat(minimumIsr.isReachedBy("orders", new int[0])).isFalse();
  }

  private static Config createFile(String role) {
    return new Config("test", Map.of("process.roles", role, "node.id", "9", KEY, "3"));
  }
}
