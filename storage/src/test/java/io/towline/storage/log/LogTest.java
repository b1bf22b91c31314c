package io.towline.storage.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.CorruptLogException;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.segment.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogTest {
  private static final String FIRST_SEGMENT = "00000000000000000000.log";

  @TempDir Path directory;

  @Test
  void readsSeveralLargeCachedBatchesInOneCall() throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      for (int index = 0; index < 3; index++) {
        TestLogs.append(log, 0, index + "=" + "v".repeat(300_000));
      }
      var writer = new WireWriter();
      writer.writeRecords(requireNonNull(log.readCached(0, 3, 700_000, true)), false);
      assertThat(RecordBatch.split(new WireReader(writer.toBuffer()).readRecords(false).toBuffer()))
          .allMatch(RecordBatch::isValid)
          .extracting(RecordBatch::baseOffset)
          .containsExactly(0L, 1L);
    }
  }

  /** The first bytes of a base offset are zeros, like those of a sector that was not written. */
  @Test
  void reportsAFlippedBitInABatchThatStartsAtTheEndOfASector() throws IOException {
    for (int paddingBytes = 425; paddingBytes < 445; paddingBytes++) {
      Path logDirectory = Files.createDirectory(directory.resolve("log-" + paddingBytes));
      int position;
      try (Log log = TestLogs.openLog(logDirectory)) {
        TestLogs.append(log, 0, "a=" + "v".repeat(paddingBytes));
        TestLogs.append(log, 0, "b=damaged");
        TestLogs.append(log, 0, "c=later");
        position = TestLogs.readBatches(log).getFirst().sizeBytes();
        log.flush();
      }
      byte[] bytes = Files.readAllBytes(logDirectory.resolve(FIRST_SEGMENT));
      bytes[position + RecordBatch.HEADER_BYTES + 8] ^= 1;
      Files.write(logDirectory.resolve(FIRST_SEGMENT), bytes);

      try (Log log = TestLogs.openLog(logDirectory)) {
        assertThat(log.getDamage()).as("position=%d", position).isPresent();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "3, true", "9, true", "1, false", "3, false"})
  void reportsAFlippedBitInABatchThatEndsWithZerosInASector(int zeroCount, boolean isPreallocated)
      throws IOException {
    byte[] bytes = writeBatchAcrossSectors(zeroCount, "\0");
    bytes[100] ^= 1;

    assertThat(isDamaged(isPreallocated ? bytes : Arrays.copyOf(bytes, 512 + zeroCount))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 127", "2, 127", "3, 127", "4, 127", "2, 0", "3, 0", "4, 0", "9, 0"})
  void discardsABatchWhoseLastSectorIsUnwritten(int missingBytes, byte blank) throws IOException {
    byte[] bytes = writeBatchAcrossSectors(missingBytes, "v");
    Arrays.fill(bytes, 512, bytes.length, blank);

    assertThat(isDamaged(bytes)).isFalse();
  }

  /** Returns a segment whose only batch has {@code lastBytes} in its second sector. */
  private byte[] writeBatchAcrossSectors(int lastBytes, String valueCharacter) throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=" + valueCharacter.repeat(441 + lastBytes));
      assertThat(log.getSizeBytes()).isEqualTo(512 + lastBytes);
      log.flush();
      return Files.readAllBytes(directory.resolve(FIRST_SEGMENT));
    }
  }

  private boolean isDamaged(byte[] segment) throws IOException {
    Files.write(directory.resolve(FIRST_SEGMENT), segment);
    try (Log log = TestLogs.openLog(directory)) {
      assertThat(log.getEndOffset()).isZero();
      return log.getDamage().isPresent();
    }
  }

  @Test
  void opensAStockDirectoryAndRemovesOnlyFilesThatStockRebuilds() throws IOException {
    Path fixture =
        Path.of(
            System.getProperty("towline.root"),
            "fixtures/disk/4.4.0/controller-after-broker-scenario/__cluster_metadata-0");
    for (String name : TestLogs.listNames(fixture)) {
      Files.copy(fixture.resolve(name), directory.resolve(name));
    }
    try (Log log = TestLogs.openLog(directory)) {
      assertThat(log.getDamage()).isEmpty();
      assertThat(log.getEndOffset()).isEqualTo(147);
      assertThat(log.getEpochs().entries())
          .containsExactly(new EpochCache.Entry(1, 0), new EpochCache.Entry(2, 93));
      assertThat(TestLogs.listNames(directory)).isEqualTo(TestLogs.listNames(fixture));
      log.flush();
    }
    assertThat(directory.resolve(FIRST_SEGMENT))
        .hasSameBinaryContentAs(fixture.resolve(FIRST_SEGMENT));
    assertThat(TestLogs.listNames(fixture))
        .filteredOn(name -> !Files.exists(directory.resolve(name)))
        .containsExactly(
            "00000000000000000000.index",
            "00000000000000000000.timeindex",
            "00000000000000000147.snapshot",
            "leader-epoch-checkpoint");
  }

  @Test
  void preallocatesOnlyTheLastSegmentOfAnOpenLog() throws IOException {
    long batchBytes;
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=1");
      batchBytes = log.getSizeBytes();
      log.flush();
      assertThat(directory.resolve(FIRST_SEGMENT))
          .hasSize(batchBytes + TestLogs.CONFIG.preallocateBytes());
      log.roll();
      TestLogs.append(log, 0, "a=2");
      log.flush();
      assertThat(directory.resolve(FIRST_SEGMENT)).hasSize(batchBytes);
    }
    assertThat(directory.resolve("00000000000000000001.log")).hasSize(batchBytes);
  }

  @Test
  void removesPreallocatedSpaceWhenClosedAfterARoll() throws IOException {
    long batchBytes;
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=1");
      batchBytes = log.getSizeBytes();
      log.flush();
      log.roll();
    }
    assertThat(directory.resolve(FIRST_SEGMENT)).hasSize(batchBytes);
  }

  @Test
  void refusesAnOverlappingOrIncompleteAppendWhole() throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      TestLogs.append(log, 0, "a=1");
      ByteBuffer first = log.read(0, 1, 0, true);
      assertThatThrownBy(() -> log.append(first)).hasMessageContaining("below endOffset=1");
      ByteBuffer next = new RecordBatchBuilder().append(0, null, null).build(1, 0);
      assertThatThrownBy(
              () -> log.append(ByteBuffer.allocate(next.remaining() + 5).put(next).clear()))
          .hasMessageContaining("incomplete");
      assertThat(TestLogs.readRecords(log)).containsExactly("0:a=1");
    }
  }

  // KAFKA-18723
  @Test
  void keepsReturnedBytesUnchangedAcrossTruncation() throws IOException {
    try (Log log = TestLogs.openLog(directory)) {
      for (int count = 0; count < 3; count++) {
        TestLogs.append(log, 0, "a=old");
      }
      ByteBuffer sending = log.read(2, 3, 1000, true);
      log.truncate(2);
      TestLogs.append(log, 0, "a=new");
      assertThat(StandardCharsets.ISO_8859_1.decode(sending).toString()).contains("old");
    }
  }

  @Test
  void refusesToReturnABatchThatChangedOnDisk() throws IOException {
    try (Log log = TestLogs.openLog(directory);
        DiskFile file = openAfterFlush(log)) {
      file.write(ByteBuffer.wrap(new byte[] {1}), 40);
      assertThatThrownBy(() -> log.read(0, 1, 1000, true)).isInstanceOf(CorruptLogException.class);
    }
  }

  @Test
  void findsByTimestampAsALinearScanDoes() throws IOException {
    var random = new SplittableRandom(1);
    var timestamps = new ArrayList<Long>();
    try (Log log = TestLogs.openLog(directory)) {
      for (int offset = 0; offset < 3000; offset++) {
        timestamps.add(offset + random.nextLong(400));
        TestLogs.append(log, timestamps.getLast(), "a=" + "v".repeat(900));
      }
      log.flush();
      log.truncate(2900);
      log.deletePrefix(150);
      for (int count = 0; count < 200; count++) {
        long timestamp = random.nextLong(3500);
        int maxOffset = random.nextInt(2901);
        List<TimestampedOffset> visible =
            IntStream.range(150, maxOffset)
                .mapToObj(offset -> new TimestampedOffset(timestamps.get(offset), offset, 0))
                .toList();
        assertThat(log.findByTimestamp(timestamp, maxOffset))
            .isEqualTo(
                visible.stream().filter(record -> record.timestamp() >= timestamp).findFirst());
        assertThat(log.findMaxTimestamp(maxOffset))
            .isEqualTo(
                visible.stream().max(Comparator.comparingLong(TimestampedOffset::timestamp)));
      }
    }
  }

  @Test
  void boundsTheIndexOfALargeSegment() {
    var index = new SegmentIndex(0);
    for (int offset = 0; offset < 100_000; offset++) {
      index.offer(offset, offset * 10_000, offset);
    }
    var writer = new WireWriter();
    index.write(writer);
    assertThat(writer.sizeBytes()).isLessThan(100_000);
    Boundary floor = index.findFloor(50_000);
    assertThat(floor.offset()).isBetween(49_900L, 50_000L).isEqualTo(floor.position() / 10_000);
  }

  private DiskFile openAfterFlush(Log log) throws IOException {
    TestLogs.append(log, 0, "a=1");
    log.flush();
    return LocalDisk.INSTANCE.openForWrite(directory.resolve(FIRST_SEGMENT));
  }
}
