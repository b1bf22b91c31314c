package io.towline.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.Config;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.network.Network;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerConfigChecksTest {
  private static final Config CONFIG =
      new Config(
          "node.properties",
          Map.of(
              "node.id",
              "1",
              "log.dirs",
              "/data",
              "process.roles",
              "broker",
              "listeners",
              "PLAINTEXT://127.0.0.1:9092",
              "controller.listener.names",
              "CONTROLLER",
              "config.providers",
              "file",
              "config.providers.file.class",
              "org.apache.kafka.common.config.provider.FileConfigProvider"));

  private final Network network = new NettyNetwork(CONFIG);
  private final BrokerConfigChecks checks = new BrokerConfigChecks(CONFIG, network, List.of());

  @AfterEach
  void closeNetwork() {
    network.close();
  }

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms, number, true",
    "max.connections, number, true",
    "log.retention.ms, absent, false",
    "log.retention.ms, word, false",
    "max.connections.per.ip.overrides, word, false"
  })
  void acceptsOnlyAReferenceToAValidValueAndNeverShowsIt(
      String key, String name, boolean isValid, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("values"), "number=5000\nword=secret\n");
    Map<String, String> values = Map.of(key, "${file:%s:%s}".formatted(file, name));

    Throwable failure =
        catchThrowable(() -> checks.validateChanges(MetadataImage.EMPTY, "", values, values));

    if (isValid) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure).isInstanceOf(ApiException.class).hasMessageNotContaining("secret");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', false", "127.0.0.1:0, false", "127.0.0.1:5, true"})
  void acceptsZeroConnectionsPerAddressOnlyWithAnAdmittedAddress(
      String overrides, boolean isValid) {
    Map<String, String> values =
        Map.of("max.connections.per.ip", "0", "max.connections.per.ip.overrides", overrides);

    Throwable failure =
        catchThrowable(() -> checks.validateChanges(MetadataImage.EMPTY, "", values, values));

    assertThat(failure == null ? ErrorCode.NONE : ((ApiException) failure).error())
        .isEqualTo(isValid ? ErrorCode.NONE : ErrorCode.INVALID_REQUEST);
  }

  @ParameterizedTest
  @CsvSource({"num.io.threads, false", "log.retention.ms, true"})
  void refusesAStockOnlyDefaultThatNoStockBrokerCanValidate(String key, boolean isValid) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(2).setFenced(true).build());
    var change =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.BROKER,
            "",
            List.of(
                new IncrementalAlterConfigsRequest.Operation(
                    key, IncrementalAlterConfigsRequest.SET, "64")));

    Throwable failure =
        catchThrowable(
            () -> new StockConfigCheck(network, 1).validateChange(builder.build(), change));

    assertThat(failure == null ? ErrorCode.NONE : ((ApiException) failure).error())
        .isEqualTo(isValid ? ErrorCode.NONE : ErrorCode.INVALID_REQUEST);
  }

  @Test
  void acceptsAnUnrelatedChangeBesideAnIgnoredLimit() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new ConfigRecord(ConfigResource.BROKER, "", "max.connections.per.ip", "0"));
    Map<String, String> values = Map.of("leader.replication.throttled.rate", "1000");

    assertThatCode(() -> checks.validateChanges(builder.build(), "1", values, values))
        .doesNotThrowAnyException();
  }
}
