package io.towline.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.log.Log;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.WriteMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The expected content of a log, and the contents that a crash may leave. */
final class LogModel {
  private static final List<WriteMode> WRITE_MODES = List.of(WriteMode.values());

  private final RandomGenerator random;
  private final List<ByteBuffer> batches = new ArrayList<>();

  /** Every batch that was appended at any time, which is all that recovery may return. */
  private final Map<ByteBuffer, ByteBuffer> predecessors = new HashMap<>();

  private long startOffset;
  private long endOffset;
  private int epoch = 1;

  LogModel(RandomGenerator random) {
    this.random = random;
  }

  static List<ByteBuffer> readBatches(Log log) throws IOException {
    var batches = new ArrayList<ByteBuffer>();
    log.forEachBatch(log.getStartOffset(), batches::add);
    return batches;
  }

  /** Applies one random change to both {@code log} and this model. */
  void applyRandomChange(Log log) throws IOException {
    long offset = startOffset + random.nextLong(endOffset - startOffset + 1);
    switch (random.nextInt(20)) {
      case 0, 1 -> {
        epoch++;
        batches.removeIf(batch -> RecordBatch.wrap(batch).endOffset() > offset);
        endOffset = log.truncate(offset);
        startOffset = Math.min(startOffset, endOffset);
        assertThat(endOffset)
            .isEqualTo(
                batches.isEmpty() ? startOffset : RecordBatch.wrap(batches.getLast()).endOffset());
      }
      case 2 -> {
        log.deletePrefix(offset);
        startOffset = offset;
        batches.removeIf(batch -> RecordBatch.wrap(batch).endOffset() <= offset);
      }
      case 3 -> {
        if (random.nextInt(4) == 0) {
          epoch++;
          startOffset = Math.max(0, endOffset + random.nextInt(-5, 20));
          endOffset = startOffset;
          batches.clear();
          log.restartAt(startOffset);
        }
      }
      case 4 -> log.roll();
      default -> appendBatches(log);
    }
  }

  void appendBatches(Log log) {
    var writer = new WireWriter();
    for (int batchCount = random.nextInt(1, 3); batchCount > 0; batchCount--) {
      var builder = new RecordBatchBuilder();
      for (int recordCount = random.nextInt(1, 4); recordCount > 0; recordCount--) {
        var value = new byte[8 + random.nextInt(random.nextInt(12) == 0 ? 6000 : 200)];
        random.nextBytes(value);
        builder.append(endOffset, null, ByteBuffer.wrap(value));
      }
      ByteBuffer batch = builder.build(endOffset, epoch);
      predecessors.put(batch, batches.isEmpty() ? null : batches.getLast());
      batches.add(batch);
      endOffset = RecordBatch.wrap(batch).endOffset();
      writer.writeRaw(batch);
    }
    if (log instanceof PartitionLog partition) {
      partition.prepareAppends(
          WRITE_MODES.get(Math.floorMod(endOffset, WRITE_MODES.size())), writer.sizeBytes());
    }
    log.append(writer.toBuffer());
  }

  /** Checks the content of a running log, and one read with random limits. */
  void assertMatches(Log log) throws IOException {
    assertThat(log.getEndOffset()).isEqualTo(endOffset);
    assertThat(readBatches(log)).isEqualTo(batches);
    for (ByteBuffer batch : batches) {
      assertThat(log.getEpochs().getEpochAt(RecordBatch.wrap(batch).lastOffset()))
          .isEqualTo(RecordBatch.wrap(batch).leaderEpoch());
    }
    long offset = startOffset + random.nextLong(endOffset - startOffset + 1);
    long maxOffset = offset + random.nextInt(12);
    int maxBytes = random.nextInt(2000);
    boolean minOneBatch = random.nextBoolean();
    var allowed = new ArrayList<ByteBuffer>();
    int sizeBytes = 0;
    for (ByteBuffer batch : batches) {
      long batchEnd = RecordBatch.wrap(batch).endOffset();
      if (batchEnd > offset) {
        sizeBytes += batch.remaining();
        if (batchEnd > maxOffset || (sizeBytes > maxBytes && !(minOneBatch && allowed.isEmpty()))) {
          break;
        }
        allowed.add(batch);
      }
    }
    List<ByteBuffer> actual =
        RecordBatch.split(log.read(offset, maxOffset, maxBytes, minOneBatch)).stream()
            .map(RecordBatch::toBuffer)
            .toList();
    assertThat(actual)
        .hasSizeBetween(Math.min(1, allowed.size()), allowed.size())
        .isEqualTo(allowed.subList(0, actual.size()));
  }

  /**
   * Checks that {@code log} has every batch below {@code durableEndOffset} and is a part of one
   * history, then continues from its content.
   */
  void assertRecovered(Log log, long durableEndOffset) throws IOException {
    List<ByteBuffer> recovered = readBatches(log);
    assertThat(recovered)
        .containsAll(
            batches.stream()
                .filter(batch -> RecordBatch.wrap(batch).endOffset() <= durableEndOffset)
                .toList());
    for (int index = 0; index < recovered.size(); index++) {
      assertThat(predecessors).containsKey(recovered.get(index));
      if (index > 0) {
        assertThat(predecessors.get(recovered.get(index))).isIn(null, recovered.get(index - 1));
      }
    }
    batches.clear();
    batches.addAll(recovered);
    startOffset = log.getStartOffset();
    endOffset = log.getEndOffset();
    epoch++;
  }
}
