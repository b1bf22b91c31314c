package io.towline.server.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.raft.disk.BootstrapSnapshot;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFormatterTest {
  @Test
  void enablesTheDefaultFeaturesThatAreNotDisabled(@TempDir Path directory) throws IOException {
    var config =
        new Config(
            "test",
            Map.of(
                "node.id", "1",
                "process.roles", "controller",
                "listeners", "CONTROLLER://localhost:9093",
                "controller.listener.names", "CONTROLLER",
                "controller.quorum.voters", "1@localhost:9093",
                "log.dirs", directory.toString()));
    new NodeFormatter(config)
        .format(
            new FormatOptions(
                "cluster",
                MetadataVersion.LATEST,
                Map.of("streams.version", (short) 0),
                List.of(),
                FormatOptions.QuorumKind.STATIC,
                List.of(),
                false));

    assertThat(
            BootstrapRecords.read(BootstrapSnapshot.readDataBatches(LocalDisk.INSTANCE, directory)))
        .map(record -> ((FeatureLevelRecord) record).name())
        .contains("group.version", "share.version")
        .doesNotContain("streams.version");
  }

  @Test
  void needsTheQuorumKindOnlyForTheMetadataDirectory(@TempDir Path directory) throws IOException {
    Path metadataDirectory = Files.createDirectory(directory.resolve("first"));
    Path replaced = directory.resolve("second");
    var formatter =
        new NodeFormatter(
            new Config(
                "test",
                Map.of(
                    "node.id", "1",
                    "process.roles", "broker,controller",
                    "listeners", "PLAINTEXT://localhost:9092,CONTROLLER://localhost:9093",
                    "controller.listener.names", "CONTROLLER",
                    "controller.quorum.bootstrap.servers", "localhost:9093",
                    "log.dirs", metadataDirectory + "," + replaced)));
    FormatOptions options = FormatOptions.createDefault("cluster");
    assertThatThrownBy(() -> formatter.format(options)).hasMessageContaining("--standalone");

    new MetaProperties("cluster", 1, new Uuid(1, 1)).write(LocalDisk.INSTANCE, metadataDirectory);

    assertThat(formatter.format(options)).containsExactly(replaced);
  }
}
