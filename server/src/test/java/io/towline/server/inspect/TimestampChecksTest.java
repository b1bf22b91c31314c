package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.protocol.metadata.TopicRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimestampChecksTest {
  private static final Config CONFIG = new Config("node.properties", Map.of("node.id", "1"));

  @ParameterizedTest
  @CsvSource({
    "21, difference, false",
    "21, difference before, false",
    "21, difference before after, true",
    "25, difference, true"
  })
  void failsIfTheSwapWouldDropATopicsLimit(
      short brokerLevel, String limitNames, boolean isPassing) {
    MetadataImage image = createImage(brokerLevel, limitNames);
    var findings = new Findings();

    assertThat(
            findings.runCheck("test", () -> TimestampChecks.checkLimits(CONFIG, image, findings)))
        .isEqualTo(isPassing);
  }

  @Test
  void refusesAFirstStartThatWouldDropATopicsLimit() {
    assertThatThrownBy(
            () -> ConversionCheck.checkTimestamps(CONFIG, createImage((short) 21, "difference")))
        .isInstanceOf(BrokerStartException.class)
        .hasMessageContaining("topic orders has message.timestamp.difference.max.ms");
  }

  @Test
  void namesTheRemovedRequestVersionsOnlyForAKafka3Broker() {
    var warnings = new ArrayList<String>();
    RemovedVersions.reportVersions(CONFIG, createImage((short) 25, "after"), warnings::add);
    assertThat(warnings).isEmpty();

    RemovedVersions.reportVersions(CONFIG, createImage((short) 21, "after"), warnings::add);
    assertThat(warnings.getFirst())
        .contains("PRODUCE 0-2, FETCH 0-3, LIST_OFFSETS 0, OFFSET_COMMIT 0, OFFSET_FETCH 0,");
  }

  private static MetadataImage createImage(short brokerLevel, String limitNames) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setFeatures(List.of(new SupportedFeature("metadata.version", (short) 1, brokerLevel)))
            .build());
    builder.replay(new TopicRecord("orders", new Uuid(1, 1)));
    for (String name : limitNames.split(" ", -1)) {
      builder.replay(
          new ConfigRecord(
              ConfigResource.TOPIC,
              "orders",
              "message.timestamp.%s.max.ms".formatted(name),
              "60000"));
    }
    return builder.build();
  }
}
