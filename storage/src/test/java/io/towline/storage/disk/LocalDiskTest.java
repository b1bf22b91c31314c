package io.towline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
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

  @Test
  void commitsAChangeOfTheDirectoryAfterSyncingItsVolume() throws IOException {
    disk.setModifiedTimeMs(directory, 0);
    try (Volume volume = disk.openVolume(directory)) {
      volume.sync();
    }
    assertThat(disk.getModifiedTimeMs(directory)).isPositive();
  }

  /** On a FIFO {@code syncfs} succeeds and {@code fsync} fails, as after a hidden flush error. */
  @Test
  void failsAVolumeWhoseErrorOnlyFsyncReports() throws Exception {
    Path fifo = directory.resolve("fifo");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    // Without a writer, opening the volume would block.
    try (var _ = new RandomAccessFile(fifo.toFile(), "rw");
        Volume volume = disk.openVolume(fifo)) {
      assertThatThrownBy(volume::sync).hasMessageStartingWith("fsync of");
      assertThatThrownBy(volume::sync).hasMessageContaining("has failed");
    }
  }

  @Test
  void keepsNoDirectMemoryForEachThreadThatHasWritten() throws Exception {
    int threadCount = 128;
    try (DiskFile file = disk.openForWrite(directory.resolve("file"));
        var threads = Executors.newFixedThreadPool(threadCount)) {
      long initialBytes = getDirectBytes();
      // The pool starts a thread for each of its first tasks.
      for (int index = 0; index < threadCount; index++) {
        threads
            .submit(() -> {
              file.write(List.of(ByteBuffer.allocate(1)), 0);
              return null;
            })
            .get();
      }
      assertThat(getDirectBytes() - initialBytes).isLessThan(32 << 20);
    }
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  /** The sizes lie around a block, the least size of a direct write, and the gather buffer. */
  @Test
  void appendsUncachedBytesAtAnyPositionWithoutPadding() throws IOException {
    Path path = directory.resolve("file");
    var random = new Random(1);
    var expected = new ByteArrayOutputStream();
    try (DiskFile file = disk.openForWrite(path);
        DiskFile reader = disk.openForRead(path)) {
      for (int sizeBytes : new int[] {1 << 20, 1, 131_072, 4_095, 131_071, 1 << 20, 3_000_001, 7}) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        int splitIndex = random.nextInt(sizeBytes);
        file.appendUncached(
            List.of(
                ByteBuffer.wrap(bytes, 0, splitIndex),
                ByteBuffer.wrap(bytes, splitIndex, sizeBytes - splitIndex)),
            expected.size());
        int start = expected.size() / 2;
        expected.writeBytes(bytes);
        ByteBuffer suffix = ByteBuffer.allocate(expected.size() - start);
        reader.readUncached(suffix, start);
        assertThat(suffix.flip())
            .isEqualTo(ByteBuffer.wrap(expected.toByteArray()).position(start));
        assertThatThrownBy(() -> reader.readUncached(ByteBuffer.allocate(2), expected.size() - 1))
            .isInstanceOf(EOFException.class);
        assertThat(reader.read(0, (int) reader.getSize()).array())
            .isEqualTo(expected.toByteArray());
      }
    }
  }
}
