package io.towline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDiskTest {
  private final Disk disk = LocalDisk.INSTANCE;
  @TempDir Path directory;

  @Test
  void throwsIfAStatFails() throws IOException {
    // A link to itself makes stat fail with ELOOP.
    Path path = directory.resolve("link");
    Files.createSymbolicLink(path, path);
    assertThatThrownBy(() -> disk.exists(path)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> disk.isDirectory(path)).isInstanceOf(IOException.class);
  }

  @Test
  void reportsAnAbsentPath() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    assertThat(disk.exists(file)).isTrue();
    assertThat(disk.isDirectory(file)).isFalse();
    assertThat(disk.exists(directory.resolve("absent"))).isFalse();
    assertThat(disk.exists(file.resolve("child"))).isFalse();
  }
}
