package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Damages the files of a valid directory as the input says. Recovery must not fail, must return
 * only records that were appended, and must report it if durable ones are missing.
 */
class RecoveryFuzzTest {
  private static final int EDIT_BYTES = 6;
  private static final int RECORD_COUNT = 12;

  @TempDir static Path parent;

  static Stream<byte[]> createSeedInputs() {
    var random = new SplittableRandom(1);
    return IntStream.range(0, 100)
        .mapToObj(index -> {
          var edits = new byte[EDIT_BYTES * (1 + index % 3)];
          random.nextBytes(edits);
          return edits;
        });
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "1m")
  void recoversAPrefixOfADamagedLog(byte[] edits) throws IOException {
    Path directory = Files.createTempDirectory(parent, "log");
    List<String> written;
    try (Log log = TestLogs.openLog(directory)) {
      appendRecords(log);
      log.flush();
      written = TestLogs.readRecords(log);
    }
    applyEdits(directory, edits);
    try (Log log = TestLogs.openLog(directory)) {
      log.flush();
      assertThat(TestLogs.readRecords(log))
          .isEqualTo(written.subList((int) log.getStartOffset(), (int) log.getEndOffset()));
    }
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "1m")
  void recoversADamagedStoreOrReportsTheLoss(byte[] edits) throws IOException {
    Path root = Files.createTempDirectory(parent, "store");
    List<String> written;
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      appendRecords(log);
      store.checkpoint();
      log.truncate(RECORD_COUNT - 2);
      store.commit();
      appendRecords(log);
      store.commit();
      written = TestLogs.readRecords(log);
    }
    applyEdits(root.resolve("data"), edits);
    try (LogStore store = TestLogs.openStore(root, 1)) {
      List<String> recovered =
          store.getLogs().isEmpty() ? List.of() : TestLogs.readRecords(store.getLogs().getFirst());
      assertThat(recovered).isSubsetOf(written);
      assertThat(recovered.equals(written) || !store.getDamage().isEmpty()).isTrue();
    }
  }

  private static void appendRecords(Log log) {
    for (int count = 0; count < RECORD_COUNT; count++) {
      if (count % 5 == 4) {
        log.roll();
      }
      TestLogs.append(log, 0, "key=" + log.getEndOffset());
    }
  }

  /** Each edit is a file index, an action, an int16 position, a run length and a byte value. */
  private static void applyEdits(Path directory, byte[] input) throws IOException {
    List<Path> paths;
    try (Stream<Path> tree = Files.walk(directory)) {
      paths = tree.filter(Files::isRegularFile).sorted().toList();
    }
    for (var edits = ByteBuffer.wrap(input); edits.remaining() >= EDIT_BYTES; ) {
      Path path = paths.get(Byte.toUnsignedInt(edits.get()) % paths.size());
      int action = edits.get() & 7;
      try (DiskFile file = LocalDisk.INSTANCE.openForWrite(path)) {
        long position = Short.toUnsignedInt(edits.getShort()) % (file.getSize() + 1);
        var run = new byte[1 + Byte.toUnsignedInt(edits.get()) / 16];
        Arrays.fill(run, edits.get());
        switch (action) {
          case 0 -> Files.delete(path);
          case 1 -> file.truncate(position);
          default -> file.write(ByteBuffer.wrap(run), position);
        }
      }
    }
  }
}
