package io.towline.metadata.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TestRecords;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigRulesTest {
  private static final Config NODE = new Config("node.properties", Map.of("node.id", "1"));

  @Test
  void firstValidSourceWins() {
    var configs = new EffectiveConfigs(NODE.withOverrides(Map.of("log.retention.hours", "2")));
    MetadataImage image = MetadataImage.EMPTY;
    List<Long> values = new ArrayList<>();

    for (ConfigRecord record :
        List.of(
            new ConfigRecord(ConfigResource.BROKER, "2", "log.retention.ms", "9"),
            new ConfigRecord(ConfigResource.BROKER, "", "log.retention.ms", "3"),
            new ConfigRecord(ConfigResource.BROKER, "1", "log.retention.ms", "soon"),
            new ConfigRecord(ConfigResource.BROKER, "1", "log.retention.ms", "2"),
            new ConfigRecord(ConfigResource.TOPIC, "orders", "retention.ms", " 1"))) {
      image = TestRecords.replay(image, record);
      values.add(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_MS));
    }

    assertThat(values).containsExactly(7_200_000L, 3L, 3L, 2L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"-1, 24, -1", "7200000, 1, 7200000", "1000, 1, 3600000", "1000, -1, -1"})
  void storedRetentionHoursNeverShortenRetention(
      String fileMs, String storedHours, long expectedMs) {
    MetadataImage image =
        TestRecords.replay(
            MetadataImage.EMPTY,
            new ConfigRecord(ConfigResource.BROKER, "", "log.retention.hours", storedHours));
    var configs = new EffectiveConfigs(NODE.withOverrides(Map.of("log.retention.ms", fileMs)));

    assertThat(configs.getTopicValue(image, "orders", TopicConfigs.RETENTION_MS))
        .isEqualTo(expectedMs);
    assertThatThrownBy(() -> BrokerConfigs.validateValue(image, "log.retention.hours", storedHours))
        .isInstanceOf(ApiException.class);
  }

  @Test
  void negativeRetentionHoursMeanNoLimit() {
    assertThat(
            new EffectiveConfigs(NODE.withOverrides(Map.of("log.retention.hours", "-1")))
                .getStaticValue(TopicConfigs.RETENTION_MS))
        .isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"log.retention.ms", "log.retention.minutes", "log.retention.hours"})
  void defaultRetentionOfZeroIsRefusedAndNeverApplied(String key) {
    assertThatThrownBy(() -> BrokerConfigs.validateValue(MetadataImage.EMPTY, key, "0"))
        .isInstanceOf(ApiException.class);
    assertThatThrownBy(() -> new EffectiveConfigs(NODE.withOverrides(Map.of(key, "0"))))
        .isInstanceOf(ConfigException.class);
    MetadataImage image =
        TestRecords.replay(
            MetadataImage.EMPTY, new ConfigRecord(ConfigResource.BROKER, "", key, "0"));
    assertThat(new EffectiveConfigs(NODE).getTopicValue(image, "orders", TopicConfigs.RETENTION_MS))
        .isEqualTo(604_800_000L);
  }

  @Test
  void invalidDefaultInTheFileStopsStartUp() {
    assertThatThrownBy(
            () -> new EffectiveConfigs(NODE.withOverrides(Map.of("log.cleanup.policy", "shred"))))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("node.properties: log.cleanup.policy=shred");
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms=100 local.retention.ms=100, true",
    "retention.ms=100 local.retention.ms=101, false",
    "retention.bytes=100 local.retention.bytes=-1, false",
    "retention.ms=-1 local.retention.ms=5 remote.copy.lag.ms=5, true",
    "retention.ms=-1 local.retention.ms=5 remote.copy.lag.ms=6, false",
    "remote.log.copy.disable=true, true",
    "remote.log.copy.disable=true local.retention.ms=5, false",
    "cleanup.policy=compact, false",
    "remote.storage.enable=false, false",
    "remote.storage.enable=false remote.log.delete.on.disable=true, true"
  })
  void checksChangesToATopicWithTieredStorage(String change, boolean isValid) {
    var validator =
        new ConfigValidator(NODE.withOverrides(Map.of("remote.log.storage.system.enable", "true")));
    Map<String, String> previous = Map.of("remote.storage.enable", "true");
    var next = new HashMap<>(previous);
    Arrays.stream(change.split(" ", -1))
        .map(entry -> entry.split("=", -1))
        .forEach(entry -> next.put(entry[0], entry[1]));

    Throwable failure =
        catchThrowable(() -> validator.validateTopic(MetadataImage.EMPTY, previous, next));

    assertThat(failure == null ? ErrorCode.NONE : ((ApiException) failure).error())
        .isEqualTo(isValid ? ErrorCode.NONE : ErrorCode.INVALID_CONFIG);
  }

  @Test
  void valueOfAnOlderReleaseStaysButCannotBeSetForNewerBrokers() {
    var validator = new ConfigValidator(NODE);
    Map<String, String> stored = Map.of("segment.bytes", "524288");
    Map<String, String> next = Map.of("segment.bytes", "524288", "retention.ms", "5");

    assertThatCode(() -> validator.validateTopic(MetadataImage.EMPTY, stored, next))
        .doesNotThrowAnyException();
    assertThat(
            new EffectiveConfigs(NODE)
                .getValue(MetadataImage.EMPTY, stored, TopicConfigs.SEGMENT_BYTES))
        .isEqualTo(524_288);
    assertThatThrownBy(() -> validator.validateTopic(MetadataImage.EMPTY, Map.of(), next))
        .hasMessageContaining("at least 1048576");
    assertThatThrownBy(
            () -> BrokerConfigs.validateValue(MetadataImage.EMPTY, "log.segment.bytes", "524288"))
        .hasMessageContaining("at least 1048576");
    assertThatThrownBy(() ->
            validator.validateTopic(
                MetadataImage.EMPTY, Map.of(), Map.of("message.format.version", "3.0")))
        .hasMessageContaining("Kafka 3.9");
  }

  @ParameterizedTest
  @CsvSource({"25, 33, false", "33, 25, false", "33, 33, true"})
  void newerTopicKeyNeedsABrokerAndAllControllersToKnowIt(
      short brokerLevel, short controllerLevel, boolean isValid) {
    MetadataImage image = registerNodes(brokerLevel, controllerLevel);

    Throwable failure =
        catchThrowable(() ->
            new ConfigValidator(NODE)
                .validateTopic(
                    image, Map.of(), Map.of("max.decompressed.message.bytes", "10000000")));

    assertThat(failure == null ? ErrorCode.NONE : ((ApiException) failure).error())
        .isEqualTo(isValid ? ErrorCode.NONE : ErrorCode.INVALID_CONFIG);
  }

  @Test
  void newerGroupKeyIsRefusedBesideAnOlderController() {
    MetadataImage image =
        TestRecords.replay(
            MetadataImage.EMPTY,
            new RegisterControllerRecordBuilder()
                .setControllerId(2)
                .setFeatures(
                    List.of(new SupportedFeature("metadata.version", (short) 7, (short) 25)))
                .build());

    assertThatThrownBy(() ->
            new ConfigValidator(NODE)
                .validateGroup(image, Map.of(), Map.of("share.isolation.level", "read_committed")))
        .hasMessageContaining("controller 2 lacks the key");
  }

  @ParameterizedTest
  @CsvSource({
    "21, 33, broker 1, broker 1",
    "33, 21, controller 2, controller 2",
    "25, 33, , broker 1",
    "33, 25, , controller 2",
    "33, 33, , "
  })
  void enumValueIsRefusedWhileARegisteredNodeLacksIt(
      short brokerLevel,
      short controllerLevel,
      String nodeWithoutType,
      String nodeWithoutOperation) {
    MetadataImage image = registerNodes(brokerLevel, controllerLevel);

    Throwable configFailure =
        catchThrowable(() ->
            new ConfigValidator(NODE)
                .validateGroup(image, Map.of(), Map.of("consumer.session.timeout.ms", "50000")));
    Throwable aclFailure =
        catchThrowable(
            () -> ReleaseRules.validateAclOperation(image, AclOperation.TWO_PHASE_COMMIT));

    assertRefusedFor(configFailure, nodeWithoutType);
    assertRefusedFor(aclFailure, nodeWithoutOperation);
  }

  private static MetadataImage registerNodes(short brokerLevel, short controllerLevel) {
    return TestRecords.replay(
        MetadataImage.EMPTY,
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setFeatures(List.of(new SupportedFeature("metadata.version", (short) 7, brokerLevel)))
            .build(),
        new RegisterControllerRecordBuilder()
            .setControllerId(2)
            .setFeatures(
                List.of(new SupportedFeature("metadata.version", (short) 7, controllerLevel)))
            .build());
  }

  private static void assertRefusedFor(Throwable failure, String nodeName) {
    if (nodeName == null) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure).hasMessageContainingAll(nodeName + " lacks", "unregister");
    }
  }

  @Test
  void controllerFileSetsTheBoundsOfGroupConfigs() {
    Map<String, String> values = Map.of("streams.num.standby.replicas", "3");

    assertThatThrownBy(() -> new ConfigValidator(NODE).validateGroup(values))
        .hasMessageContaining("0 to 2");
    assertThatCode(() ->
            new ConfigValidator(
                    NODE.withOverrides(Map.of("group.streams.max.standby.replicas", "3")))
                .validateGroup(values))
        .doesNotThrowAnyException();
  }
}
