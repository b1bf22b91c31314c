package io.towline.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.WireWriter;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xerial.snappy.Snappy;

public class RecordBatchTest {
  private static final int SEED_COUNT = 20;
  private static final long BASE_OFFSET = 1000;
  private static final int LEADER_EPOCH = 7;
  private static final long PRODUCER_ID = 42;
  private static final short PRODUCER_EPOCH = 3;
  private static final int BASE_SEQUENCE = Integer.MAX_VALUE - 5;

  @ParameterizedTest
  @EnumSource(Compression.class)
  void readsStockBatches(Compression compression) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<SimpleRecord> expected = generateRecords(seed);
      List<SimpleRecord> withHeaders = addHeaders(expected, seed);
      MemoryRecords stock = buildStockBatch(compression, withHeaders);
      RecordBatch batch = RecordBatch.wrap(stock.buffer());
      assertThat(batch.isValid()).isTrue();
      assertThat(batch.compression()).isEqualTo(compression);
      assertThat(batch.lastSequence()).isEqualTo(stock.firstBatch().lastSequence());
      assertThat(batch.endOffset()).isEqualTo(BASE_OFFSET + expected.size());
      assertThat(readRecords(batch)).isEqualTo(expected);
      assertThat(batch.recompress(Compression.NONE, Integer.MAX_VALUE).toBuffer())
          .isEqualTo(buildStockBatch(Compression.NONE, withHeaders).buffer());
    }
  }

  @ParameterizedTest
  @EnumSource(Compression.class)
  void buildsBatchesThatStockReads(Compression compression) {
    var builder = new RecordBatchBuilder().setCompression(compression);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<SimpleRecord> expected = generateRecords(seed);
      var stock = MemoryRecords.readableRecords(buildBatch(builder, expected));
      stock.firstBatch().ensureValid();
      assertThat(stock.records()).map(SimpleRecord::new).isEqualTo(expected);
    }
  }

  @Test
  void buildsStockBytesWithoutCompression() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<SimpleRecord> records = generateRecords(seed);
      assertThat(buildBatch(new RecordBatchBuilder(), records))
          .isEqualTo(buildStockBatch(Compression.NONE, records).buffer());
    }
  }

  @Test
  void appendsWriterContentAsKeylessValue() {
    var value = new WireWriter();
    value.writeBytes(new byte[200], true);
    assertThat(new RecordBatchBuilder().appendValue(5, value).build(0, 1))
        .isEqualTo(new RecordBatchBuilder().append(5, null, value.toBuffer()).build(0, 1));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void refusesDataThatExpandsBeyondTheLimit(Compression compression) {
    int sizeBytes = 1 << 20;
    ByteBuffer compressed = compression.compress(ByteBuffer.allocate(sizeBytes));
    assertThat(compression.decompress(compressed, sizeBytes).remaining()).isEqualTo(sizeBytes);
    assertThatThrownBy(() -> compression.decompress(compressed, sizeBytes - 1))
        .isInstanceOf(DecompressionLimitException.class);
  }

  @Test
  void readsUnframedSnappy() throws IOException {
    byte[] text = "shipment ".repeat(50).getBytes(StandardCharsets.UTF_8);
    assertThat(Compression.SNAPPY.decompress(ByteBuffer.wrap(Snappy.compress(text)), text.length))
        .isEqualTo(ByteBuffer.wrap(text));
  }

  @Test
  void detectsEveryFlippedByteAfterTheLeaderEpoch() {
    ByteBuffer buffer =
        new RecordBatchBuilder().append(1, null, ByteBuffer.allocate(9)).build(0, 0);
    for (int index = RecordBatch.MAGIC_INDEX; index < buffer.limit(); index++) {
      byte[] bytes = buffer.array().clone();
      bytes[index] ^= 1;
      assertThat(RecordBatch.wrap(ByteBuffer.wrap(bytes)).isValid()).as("index=" + index).isFalse();
    }
  }

  @Test
  void omitsPartialLastBatch() {
    ByteBuffer batch = buildBatch(new RecordBatchBuilder(), generateRecords(1));
    ByteBuffer buffer =
        ByteBuffer.allocate(2 * batch.limit()).put(batch.slice()).put(batch.slice());
    assertThat(RecordBatch.split(buffer.flip())).hasSize(2);
    assertThat(RecordBatch.split(buffer.limit(buffer.limit() - 1))).hasSize(1);
  }

  @Test
  void appliesLogAppendTimeToEveryRecord() {
    RecordBatch batch = RecordBatch.wrap(buildBatch(new RecordBatchBuilder(), generateRecords(1)));
    batch.setMaxTimestamp(99, true);
    assertThat(batch.isValid()).isTrue();
    assertThat(readRecords(batch)).map(SimpleRecord::timestamp).containsOnly(99L);
  }

  @Test
  void rebuildsStockControlBatches() throws IOException {
    var types = new HashSet<Class<?>>();
    try (Stream<Path> paths =
        Files.walk(Path.of(System.getProperty("towline.root"), "fixtures", "disk"))) {
      for (Path file :
          paths.filter(path -> path.toString().matches(".*\\.(log|checkpoint)")).toList()) {
        for (RecordBatch batch : RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(file)))) {
          if (batch.isControl()) {
            List<ControlRecord> records = ControlRecords.readBatch(batch);
            records.forEach(record -> types.add(record.getClass()));
            assertThat(
                    ControlRecords.buildBatch(
                        batch.baseOffset(), batch.leaderEpoch(), batch.baseTimestamp(), records))
                .as(file + " " + batch)
                .isEqualTo(batch.toBuffer());
          }
        }
      }
    }
    assertThat(types).containsExactlyInAnyOrder(ControlRecord.class.getPermittedSubclasses());
  }

  private static List<SimpleRecord> generateRecords(int seed) {
    var random = new SplittableRandom(seed);
    var records = new ArrayList<SimpleRecord>();
    for (int count = random.nextInt(1, 100); count > 0; count--) {
      records.add(
          new SimpleRecord(
              random.nextLong(1L << 42), generateBytes(random), generateBytes(random)));
    }
    return records;
  }

  private static List<SimpleRecord> addHeaders(List<SimpleRecord> records, int seed) {
    var random = new SplittableRandom(seed);
    var result = new ArrayList<SimpleRecord>();
    for (SimpleRecord record : records) {
      var headers = new Header[random.nextInt(3)];
      Arrays.setAll(
          headers,
          index ->
              new RecordHeader(
                  StandardCharsets.UTF_8.encode("clé" + index), generateBytes(random)));
      result.add(new SimpleRecord(record.timestamp(), record.key(), record.value(), headers));
    }
    return result;
  }

  /** Returns null or bytes; some values are larger than a compression block. */
  private static ByteBuffer generateBytes(SplittableRandom random) {
    byte[] bytes = new byte[random.nextInt(random.nextInt(50) == 0 ? 100_000 : 100)];
    random.nextBytes(bytes);
    return random.nextInt(5) == 0 ? null : ByteBuffer.wrap(bytes);
  }

  private static List<SimpleRecord> readRecords(RecordBatch batch) {
    var records = new ArrayList<SimpleRecord>();
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      assertThat(cursor.offset()).isEqualTo(BASE_OFFSET + records.size());
      records.add(new SimpleRecord(cursor.timestamp(), cursor.key(), cursor.value()));
    }
    return records;
  }

  private static ByteBuffer buildBatch(RecordBatchBuilder builder, List<SimpleRecord> records) {
    builder.setProducer(PRODUCER_ID, PRODUCER_EPOCH, BASE_SEQUENCE);
    for (SimpleRecord record : records) {
      builder.append(record.timestamp(), record.key(), record.value());
    }
    return builder.build(BASE_OFFSET, LEADER_EPOCH);
  }

  public static MemoryRecords buildStockBatch(Compression compression, List<SimpleRecord> records) {
    return MemoryRecords.withRecords(
        RecordBatch.MAGIC,
        BASE_OFFSET,
        org.apache.kafka.common.compress.Compression.of(compression.name().toLowerCase(Locale.ROOT))
            .build(),
        TimestampType.CREATE_TIME,
        PRODUCER_ID,
        PRODUCER_EPOCH,
        BASE_SEQUENCE,
        LEADER_EPOCH,
        false,
        records.toArray(SimpleRecord[]::new));
  }
}
