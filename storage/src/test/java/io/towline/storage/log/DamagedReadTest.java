package io.towline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.CorruptLogException;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage that recovery does not see, because the segment's index file covers it. */
class DamagedReadTest {
  private static final int BATCH_COUNT = 300;

  @TempDir Path root;

  @ParameterizedTest(name = "{0} of batch {1}")
  @CsvSource({
    "base offset raised far, 100, 2",
    "base offset raised by one, 100, 7",
    "base offset lowered, 101, 7",
    "base offset raised far, 299, 2",
    "length, 100, 10",
    "leader epoch lowered, 100, 15",
    "leader epoch raised, 100, 13",
    "value, 100, 500"
  })
  void servesOnlyTheValidPrefixAndCutsTheLogAtTheNextStart(
      String field, int batchIndex, int byteIndex) throws IOException {
    List<String> written;
    int position;
    try (LogStore store = TestLogs.openStore(root, 1)) {
      PartitionLog log = store.create(TestLogs.TOPIC_ID, "events", 0);
      TestLogs.startEpoch(log, 3);
      for (int count = 0; count < BATCH_COUNT; count++) {
        TestLogs.append(log, count, "a=" + "v".repeat(1000));
      }
      written = TestLogs.readRecords(log);
      position = batchIndex * TestLogs.readBatches(log).getFirst().sizeBytes() + byteIndex;
      store.close(1);
    }
    Path segment = root.resolve("data/events-0/00000000000000000000.log");
    byte[] bytes = Files.readAllBytes(segment);
    bytes[position] ^= 1;
    Files.write(segment, bytes);

    LogStore store = TestLogs.openStore(root, 1);
    assertThat(store.getDamage()).isEmpty();
    PartitionLog damaged = store.getLogs().getFirst();
    assertThat(RecordBatch.split(damaged.read(0, BATCH_COUNT, 1 << 20, true)))
        .as(field)
        .hasSize(batchIndex);
    CorruptLogException corruption =
        catchThrowableOfType(
            CorruptLogException.class, () -> damaged.read(batchIndex, BATCH_COUNT, 1 << 20, true));
    assertThat(corruption).isNotNull();
    store.setFailureHandler(_ -> {});
    store.failForRepair(corruption);
    store.close();

    try (LogStore repaired = TestLogs.openStore(root, 1)) {
      assertThat(repaired.getDamage()).isNotEmpty();
      PartitionLog log = repaired.getLogs().getFirst();
      assertThat(log.getEndOffset()).isLessThanOrEqualTo(batchIndex);
      assertThat(TestLogs.readRecords(log)).isEqualTo(written.subList(0, (int) log.getEndOffset()));
    }
  }
}
