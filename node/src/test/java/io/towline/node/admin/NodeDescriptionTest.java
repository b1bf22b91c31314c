package io.towline.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.Principal;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeDescriptionTest {
  private static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);

  private final SortedMap<String, String> levels =
      new TreeMap<>(Map.of(LogLevels.ROOT, "INFO", "io.towline", "INFO"));
  private final LoggerConfigs loggers =
      new LoggerConfigs(
          1,
          new LogLevels() {
            @Override
            public SortedMap<String, String> getLevels() {
              return levels;
            }

            @Override
            public void setLevel(String loggerName, String level) {
              levels.put(loggerName, level);
            }
          });

  @Test
  void neverShowsAPasswordOrTheValueOfAnUnknownKey() {
    var config =
        new Config(
            "test",
            Map.of(
                "node.id",
                "1",
                "listener.name.a.plain.sasl.jaas.config",
                "secret",
                "plugin.key",
                "secret"));
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(
        new ConfigRecord(ConfigResource.BROKER, "1", "listener.name.a.ssl.key.password", "secret"));
    builder.replay(
        new ConfigRecord(ConfigResource.BROKER, "1", "leader.replication.throttled.rate", "1000"));
    var request =
        new DescribeConfigsRequest(
            List.of(new DescribeConfigsRequest.Resource(ConfigResource.BROKER, "1", null)),
            true,
            true);

    DescribeConfigsResponse response =
        new ConfigDescriber(config, List.of(NodeSettings.NODE_ID), loggers)
            .describe(request, CALLER, builder.build(), MemoryMeter.UNLIMITED);

    assertThat(response.toString()).doesNotContain("secret");
    assertThat(response.results().getFirst().configs())
        .hasSize(5)
        .filteredOn(entry -> !entry.isSensitive())
        .extracting(entry -> entry.name() + "=" + entry.value() + " " + entry.readOnly())
        .containsExactly("leader.replication.throttled.rate=1000 false", "node.id=1 true");
  }

  @Test
  void changesLogLevelsOfThisNodeAllOrNothing() {
    assertThat(setLevels("2", "DEBUG")).isEqualTo(ErrorCode.INVALID_REQUEST.code());
    assertThat(setLevels("1", "DEBUG", "LOUD")).isEqualTo(ErrorCode.INVALID_CONFIG.code());
    assertThat(levels).containsEntry("io.towline", "INFO");

    assertThat(setLevels("1", "DEBUG")).isZero();
    assertThat(levels).containsEntry("io.towline", "DEBUG");
  }

  @Test
  void describesTheDefaultsThatDependOnTheCluster() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(1).build());
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(2).build());
    var settings = new ArrayList<Setting<?>>();
    for (String name :
        List.of(
            "default.replication.factor",
            "log.retention.hours",
            "offsets.topic.replication.factor",
            "node.id")) {
      settings.add(Setting.defineInt(name, null, 1, ""));
    }
    var request =
        new DescribeConfigsRequest(
            List.of(new DescribeConfigsRequest.Resource(ConfigResource.BROKER, "1", null)),
            false,
            false);

    DescribeConfigsResponse response =
        new ConfigDescriber(new Config("test", Map.of("node.id", "1")), settings, loggers)
            .describe(request, CALLER, builder.build(), MemoryMeter.UNLIMITED);

    assertThat(response.results().getFirst().configs())
        .extracting(entry -> entry.name() + "=" + entry.value())
        .containsExactly(
            "broker.id=1",
            "default.replication.factor=2",
            "log.retention.hours=168",
            "node.id=1",
            "offsets.topic.replication.factor=3");
  }

  private short setLevels(String nodeName, String... newLevels) {
    var operations =
        Stream.of(newLevels)
            .map(level ->
                new IncrementalAlterConfigsRequest.Operation(
                    "io.towline", IncrementalAlterConfigsRequest.SET, level))
            .toList();
    return loggers
        .alterLevels(
            new IncrementalAlterConfigsRequest.Resource(
                ConfigResource.BROKER_LOGGER, nodeName, operations),
            false,
            CALLER,
            AclOperation.ALTER_CONFIGS)
        .errorCode();
  }
}
