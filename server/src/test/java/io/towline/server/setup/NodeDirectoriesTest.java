package io.towline.server.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.Uuid;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.recovery.Checkpoint;
import io.towline.storage.wal.WalPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has run with {@code log.dirs=first,second}. */
class NodeDirectoriesTest {
  private static final List<Uuid> DIRECTORY_IDS = List.of(new Uuid(1, 1), new Uuid(1, 2));

  @TempDir Path root;

  @BeforeEach
  void createDirectories() throws IOException {
    for (int index = 0; index < DIRECTORY_IDS.size(); index++) {
      Path directory = root.resolve(index == 0 ? "first" : "second");
      new MetaProperties("cluster", 1, DIRECTORY_IDS.get(index))
          .write(LocalDisk.INSTANCE, directory);
      new Checkpoint(5, -1, true, new WalPosition(0, 0, 0), List.of(), List.of(), DIRECTORY_IDS)
          .write(LocalDisk.INSTANCE, directory);
    }
    Files.createDirectory(root.resolve("first/__cluster_metadata-0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"second,first", "added,first,second", "second"})
  void refusesAControllerWhoseMetadataDirectoryHasChanged(String names) {
    assertThatThrownBy(() -> new NodeDirectories(createConfig("broker,controller", names)).close())
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("__cluster_metadata-0");
  }

  @Test
  void refusesARemovedFirstDirectoryWithACheckpointThatListsNone() throws IOException {
    new Checkpoint(5, -1, true, new WalPosition(0, 0, 0), List.of(), List.of(), List.of())
        .write(LocalDisk.INSTANCE, root.resolve("second"));
    refusesAControllerWhoseMetadataDirectoryHasChanged("second");
  }

  @Test
  void namesTheSettingThatStartsWithoutAMovedMetadataLog() throws IOException {
    new Checkpoint(5, -1, true, new WalPosition(0, 0, 0), List.of(), List.of(), List.of())
        .write(LocalDisk.INSTANCE, root.resolve("first"));
    Files.delete(root.resolve("first/__cluster_metadata-0"));
    Config config = createConfig("broker,controller", "first,second");
    assertThatThrownBy(() -> new NodeDirectories(config).close())
        .hasMessageContaining("set metadata.log.dir");

    var values = new HashMap<>(config.values());
    values.put("metadata.log.dir", root.resolve("first").toString());
    new NodeDirectories(new Config("test", values)).close();
  }

  @Test
  void acceptsAnyOrderWithAnExplicitMetadataDirectory() throws IOException {
    var values = new HashMap<>(createConfig("broker,controller", "second,first").values());
    values.put("metadata.log.dir", root.resolve("first").toString());
    new NodeDirectories(new Config("test", values)).close();
    assertThat(root.resolve("first/__cluster_metadata-0")).exists();
  }

  @Test
  void renamesTheFormerMetadataLogOfABroker() throws IOException {
    new NodeDirectories(createConfig("broker", "second,first")).close();
    assertThat(root.resolve("first/__cluster_metadata-0")).doesNotExist();
    assertThat(root.resolve("first/__cluster_metadata-0.1-stray")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"second", "file"})
  void startsWithoutALogDirectoryThatItCannotUse(String name) throws IOException {
    Files.createFile(root.resolve("file"));
    // As on a read-only file system, the lock file cannot be opened for writing.
    Files.createDirectory(root.resolve("second/.lock"));
    try (var directories = new NodeDirectories(createConfig("broker", "first," + name))) {
      assertThat(directories.getLogIdentities().values())
          .map(MetaProperties::directoryId)
          .containsExactly(DIRECTORY_IDS.getFirst(), DirectoryIds.LOST);
    }
  }

  @Test
  void startsWithoutALogDirectoryWhoseIdentityItCannotRead() throws IOException {
    replaceIdentityWithDirectory("second");
    try (var directories = new NodeDirectories(createConfig("broker,controller", "first,second"))) {
      assertThat(directories.getLogIdentities().values())
          .map(MetaProperties::directoryId)
          .containsExactly(DIRECTORY_IDS.getFirst(), DirectoryIds.LOST);
    }
  }

  @Test
  void refusesAMetadataDirectoryWhoseIdentityItCannotRead() throws IOException {
    replaceIdentityWithDirectory("first");
    assertThatThrownBy(() -> new NodeDirectories(createConfig("broker", "first,second")).close())
        .isInstanceOf(IOException.class);
  }

  private void replaceIdentityWithDirectory(String name) throws IOException {
    Path path = root.resolve(name).resolve(MetaProperties.FILE_NAME);
    Files.delete(path);
    // The entry gives the directory a size on every file system, so that the read fails.
    Files.createDirectories(path.resolve("entry"));
  }

  private Config createConfig(String roles, String names) {
    String paths =
        Stream.of(names.split(",", -1))
            .map(name -> root.resolve(name).toString())
            .collect(Collectors.joining(","));
    return new Config(
        "test",
        Map.of(
            "node.id",
            "1",
            "process.roles",
            roles,
            "log.dirs",
            paths,
            "towline.witness.dir",
            root.resolve("witness").toString()));
  }
}
