package io.towline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.ConfigException;
import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetaPropertiesTest {
  private static final Disk DISK = LocalDisk.INSTANCE;
  private static final MetaProperties IDENTITY = new MetaProperties("cluster", 1, new Uuid(5, 5));

  @TempDir Path root;

  @Test
  void readsStockFile() throws IOException {
    Path directory =
        Path.of(
            System.getProperty("towline.root"),
            "fixtures/disk/4.4.0/controller-after-broker-scenario");
    assertThat(MetaProperties.read(DISK, directory))
        .hasValue(
            new MetaProperties("VG93bGluZUZpeHR1cmVzMQ", 1, Uuid.parse("5nimJs_pf5Z4ZCAx3Qq4BA")));
  }

  @Test
  void readsTheFileOfABrokerThatWasMigratedFromZooKeeper() throws IOException {
    Files.writeString(
        root.resolve("meta.properties"),
        "version=0\ncluster.id=cluster\nbroker.id=1\ndirectory.id=" + IDENTITY.directoryId());

    assertThat(MetaProperties.read(DISK, root)).hasValue(IDENTITY);
  }

  @Test
  void assignsAndSavesAMissingDirectoryId() throws IOException {
    Files.writeString(
        root.resolve("meta.properties"), "version=1\r\ncluster.id=c \r\nnode.id=1\r\n");
    MetaProperties loaded =
        MetaProperties.load(DISK, List.of(root), 1, new SplittableRandom(1)).get(root);
    assertThat(loaded.directoryId().isReserved()).isFalse();
    assertThat(MetaProperties.read(DISK, root))
        .hasValue(new MetaProperties("c", 1, loaded.directoryId()));
  }

  @Test
  void namesTheDirectoryThatDoesNotBelong() throws IOException {
    Path first = root.resolve("first");
    Path second = root.resolve("second");
    IDENTITY.write(DISK, first);
    assertRefused(List.of(first), 2, "node.id=1");
    assertRefused(List.of(first, second), 1, "towline format");
    IDENTITY.write(DISK, second);
    assertRefused(List.of(first, second), 1, "copy");
    new MetaProperties("other", 1, new Uuid(6, 6)).write(DISK, second);
    assertRefused(List.of(first, second), 1, "cluster.id=other");
    Files.writeString(second.resolve("meta.properties"), "version=0");
    assertRefused(List.of(second), 1, "version=0");
  }

  @Test
  void locksADirectoryOnce() throws IOException {
    try (var _ = DISK.lockDirectory(root)) {
      assertThatThrownBy(() -> DISK.lockDirectory(root)).hasMessageContaining("locked");
    }
    DISK.lockDirectory(root).close();
  }

  private static void assertRefused(List<Path> directories, int nodeId, String reason) {
    assertThatThrownBy(() -> MetaProperties.readAll(DISK, directories, nodeId))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(reason);
  }
}
