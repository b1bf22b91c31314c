package io.towline.storage.stock;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.disk.LocalDisk;
import io.towline.storage.segment.DirectoryNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryHandoverTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "a.b-c-0, 0",
    "__cluster_metadata-0, 0",
    "remote-log-index-cache, 0",
    "t-0.1-towline-delete, 0",
    "t-0.0123456789abcdef0123456789abcdef-future, 0",
    "towline-wal.1-stray, 0",
    "lost+found, 1",
    ".snapshot, 1",
    "t-0.backup, 1",
    "backup-9999999999, 1",
    "t-0.1-towline-deleted, 1",
    "t-0.1-stray.1-towline-delete, 1"
  })
  void listsTheDirectoriesThatStockCannotParse(String name, int expectedCount) throws IOException {
    Files.createFile(directory.resolve("notes.txt"));
    Files.createDirectory(directory.resolve(name));

    assertThat(DirectoryHandover.listUnparsableDirectories(LocalDisk.INSTANCE, directory))
        .hasSize(expectedCount);
  }

  @Test
  void namesADeletedStrayAfterItsPartition() throws IOException {
    Path stray = DirectoryNames.createStray(LocalDisk.INSTANCE, directory.resolve("t.1-stray-0"));

    assertThat(DirectoryNames.renameToDeleted(LocalDisk.INSTANCE, stray))
        .hasFileName("t.1-stray-0.1-towline-delete");
  }
}
