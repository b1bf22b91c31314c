package io.towline.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.MemoryMeter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StreamingDecompressionTest {
  @ParameterizedTest
  @EnumSource(Compression.class)
  void scansTheSameRecordsAsACursorOnTheWholeBatch(Compression compression) {
    var random = new Random(1);
    var builder = new RecordBatchBuilder().setCompression(compression);
    for (int index = 0; index < 100_000; index++) {
      int valueBytes = random.nextInt(index % 5000 == 0 ? 200_000 : 20);
      builder.append(
          random.nextLong(1L << 50),
          index % 3 == 0 ? null : ByteBuffer.allocate(index % 7),
          ByteBuffer.allocate(valueBytes));
    }
    RecordBatch batch = RecordBatch.wrap(builder.build(0, 0));
    assertThat(scanRecords(batch)).hasSize(100_000).isEqualTo(describeRecords(batch.openCursor()));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void scansALargeBatchWithoutHoldingIt(Compression compression) {
    RecordBatch batch =
        RecordBatch.wrap(
            new RecordBatchBuilder()
                .setCompression(compression)
                .append(1, null, ByteBuffer.allocate(64 << 20))
                .build(0, 0));
    assertThat(measureAllocatedBytes(() -> scanRecords(batch))).isLessThan(1 << 20);
    assertThatThrownBy(() -> batch.scanRecords(64 << 20, MemoryMeter.UNLIMITED, RecordCursor::next))
        .isInstanceOf(DecompressionLimitException.class);
  }

  @Test
  void allocatesNothingForTheBlockSizeThatAnLz4FrameDeclares() throws IOException {
    // lz4-java allocates up to 255 times the compressed size, so half of the content is random.
    byte[] randomHalf = new byte[16_000];
    new Random(1).nextBytes(randomHalf);
    byte[] content = Arrays.copyOf(randomHalf, 2 * randomHalf.length);
    ByteBuffer frame = compressLz4(content, BLOCKSIZE.SIZE_4MB);

    assertThat(measureAllocatedBytes(() -> Compression.LZ4.decompress(frame, content.length)))
        .isLessThan(2L * content.length);
  }

  @ParameterizedTest
  @EnumSource(BLOCKSIZE.class)
  void readsLz4FramesOfEveryBlockSize(BLOCKSIZE blockSize) throws IOException {
    byte[] incompressible = new byte[5 << 20];
    new Random(1).nextBytes(incompressible);
    for (byte[] content : List.of(new byte[0], new byte[9 << 20], incompressible)) {
      assertThat(Compression.LZ4.decompress(compressLz4(content, blockSize), content.length))
          .isEqualTo(ByteBuffer.wrap(content));
    }
  }

  @Test
  void refusesEveryTruncatedOrChangedLz4Frame() throws IOException {
    byte[] frame = compressLz4(new byte[1000], BLOCKSIZE.SIZE_4MB).array();
    for (int index = 1; index < frame.length; index++) {
      byte[] changed = frame.clone();
      changed[index] ^= 1;
      for (ByteBuffer invalid :
          List.of(ByteBuffer.wrap(changed), ByteBuffer.wrap(frame, 0, index))) {
        assertThatThrownBy(() -> Compression.LZ4.decompress(invalid, 1000), "index=%d", index)
            .isInstanceOf(MalformedInputException.class);
      }
    }
  }

  private static List<String> scanRecords(RecordBatch batch) {
    return batch.scanRecords(
        Integer.MAX_VALUE, MemoryMeter.UNLIMITED, StreamingDecompressionTest::describeRecords);
  }

  private static List<String> describeRecords(RecordCursor cursor) {
    var descriptions = new ArrayList<String>();
    while (cursor.next()) {
      descriptions.add(
          cursor.offset()
              + " "
              + cursor.timestamp()
              + " "
              + cursor.keySize()
              + " "
              + cursor.valueSize());
    }
    return descriptions;
  }

  private static ByteBuffer compressLz4(byte[] content, BLOCKSIZE blockSize) throws IOException {
    var frame = new ByteArrayOutputStream();
    try (var output =
        new LZ4FrameOutputStream(
            frame,
            blockSize,
            content.length,
            FLG.Bits.BLOCK_INDEPENDENCE,
            FLG.Bits.BLOCK_CHECKSUM,
            FLG.Bits.CONTENT_SIZE,
            FLG.Bits.CONTENT_CHECKSUM)) {
      output.write(content);
    }
    return ByteBuffer.wrap(frame.toByteArray());
  }

  /** Measures the second run of {@code task}, since the first loads classes. */
  private static long measureAllocatedBytes(Runnable task) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    task.run();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    task.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
