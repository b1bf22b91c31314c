package io.towline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchTest;
import io.towline.protocol.record.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Decoders may refuse input only with {@link MalformedInputException}. A normal run replays the
 * seeds and seeded mutations of them; {@code JAZZER_FUZZ=1} starts coverage-guided fuzzing.
 */
class DecoderFuzzTest {
  private static final int MUTATION_COUNT = 2000;
  private static final int MAX_DECOMPRESSED_BYTES = 1 << 20;

  /** Returns one request frame for each API and version in the fixtures. */
  static Stream<byte[]> listRequestSeeds() throws IOException {
    var seeds = new TreeMap<String, byte[]>();
    for (Path file : FixtureFrame.listFiles()) {
      for (FixtureFrame frame : FixtureFrame.readFile(file)) {
        if (frame.isRequest()) {
          seeds.put(frame.getApi().key() + " " + frame.getApiVersion(), frame.bytes());
        }
      }
    }
    return seeds.values().stream();
  }

  static Stream<byte[]> listBatchSeeds() {
    byte[] text = "shipment ".repeat(20).getBytes(StandardCharsets.UTF_8);
    Header[] headers = {new RecordHeader("origin", text)};
    List<SimpleRecord> records =
        List.of(new SimpleRecord(1, null, text), new SimpleRecord(2, text, null, headers));
    return Stream.of(Compression.values())
        .map(compression ->
            Utils.toArray(RecordBatchTest.buildStockBatch(compression, records).buffer()));
  }

  @MethodSource("listRequestSeeds")
  @FuzzTest(maxDuration = "1m")
  void decodesOrRefusesRequest(byte[] frame) {
    acceptInput(DecoderFuzzTest::decodeRequest, frame);
  }

  @MethodSource("listBatchSeeds")
  @FuzzTest(maxDuration = "1m")
  void decodesOrRefusesBatches(byte[] batches) {
    acceptInput(DecoderFuzzTest::decodeBatches, batches);
  }

  @Test
  void decodesOrRefusesMutatedRequests() throws IOException {
    listRequestSeeds().forEach(seed -> checkMutations(DecoderFuzzTest::decodeRequest, seed));
  }

  @Test
  void decodesOrRefusesMutatedBatches() {
    listBatchSeeds().forEach(seed -> checkMutations(DecoderFuzzTest::decodeBatches, seed));
  }

  private static void checkMutations(Consumer<ByteBuffer> decoder, byte[] seed) {
    var random = new Random(1);
    int refusedCount = 0;
    for (int index = 0; index < MUTATION_COUNT; index++) {
      byte[] input =
          Arrays.copyOf(seed, seed.length - (index % 4 == 0 ? random.nextInt(seed.length) : 0));
      for (int count = random.nextInt(4); count >= 0; count--) {
        input[random.nextInt(input.length)] = (byte) random.nextInt();
      }
      refusedCount += acceptInput(decoder, input) ? 0 : 1;
    }
    assertThat(refusedCount).isPositive();
  }

  /** Returns whether {@code decoder} accepted {@code input}; other exceptions fail the test. */
  private static boolean acceptInput(Consumer<ByteBuffer> decoder, byte[] input) {
    try {
      decoder.accept(ByteBuffer.wrap(input == null ? EmptyArrays.BYTES : input));
      return true;
    } catch (MalformedInputException _) {
      return false;
    }
  }

  private static void decodeRequest(ByteBuffer frame) {
    var reader = new WireReader(frame);
    RequestHeader header = RequestHeader.read(reader);
    Api<?, ?> api = Api.findById(header.apiKey());
    if (api != null) {
      assertThat(api.requestCodec().read(reader, header.apiVersion())).isNotNull();
    }
  }

  /** Ignores checksums, which would otherwise refuse nearly every mutation. */
  private static void decodeBatches(ByteBuffer batches) {
    for (RecordBatch batch : RecordBatch.split(batches)) {
      int recordCount = 0;
      for (RecordCursor cursor = batch.openCursor(MAX_DECOMPRESSED_BYTES);
          cursor.next();
          recordCount++) {
        assertThat(cursor.value() == null ? -1 : cursor.value().remaining())
            .isEqualTo(cursor.valueSize());

        if (batch.isControl()) {
          assertThat(ControlRecords.readRecord(cursor)).isNotNull();
        }
      }
      assertThat(recordCount).isEqualTo(batch.recordCount());
    }
  }
}
