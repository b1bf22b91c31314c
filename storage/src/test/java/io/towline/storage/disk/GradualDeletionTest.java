package io.towline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GradualDeletionTest {
  private static final long SIZE_BYTES = 3 * GradualDeletion.STEP_BYTES + 1;

  private final Disk disk = LocalDisk.INSTANCE;
  private final Path path;

  GradualDeletionTest(@TempDir Path directory) throws IOException {
    path = directory.resolve("segment");
    try (DiskFile file = disk.openForWrite(path)) {
      file.write(ByteBuffer.wrap(new byte[] {7}), SIZE_BYTES - 1);
    }
  }

  @Test
  void truncatesAnUnusedFileInSteps() {
    assertThat(GradualDeletion.tryDelete(disk, path)).isEqualTo(3);
    assertThat(path).doesNotExist();
  }

  @Test
  void leavesTheContentToAReader() throws IOException {
    try (DiskFile reader = disk.openForRead(path)) {
      disk.deleteGradually(path);
      assertThat(path).doesNotExist();
      assertThat(reader.read(SIZE_BYTES - 1, 1).array()).containsExactly(7);
    }
  }

  @Test
  void leavesTheContentToItsOtherNames() throws IOException {
    disk.deleteGradually(Files.createSymbolicLink(path.resolveSibling("link"), path));
    Path backup = Files.createLink(path.resolveSibling("backup"), path);
    disk.deleteGradually(path);
    assertThat(disk.list(Disk.getParent(path))).containsExactly(backup);
    assertThat(backup).hasSize(SIZE_BYTES);
  }
}
