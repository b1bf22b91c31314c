package io.towline.bench.image;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.log.BatchReplay;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.writer.ImageWriter;
import org.apache.kafka.image.writer.ImageWriterOptions;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Times Towline's image and stock's on the same bytes, from decoding to the finished image. Usage:
 * {@code ImageBenchmark BROKERS TOPICS PARTITIONS_PER_TOPIC}.
 */
public final class ImageBenchmark {
  private static final int RUN_COUNT = 15;
  private static final int MAX_RECORD_BYTES = 1 << 16;
  private static final double NANOS_PER_MS = 1e6;

  private ImageBenchmark() {}

  public static void main(String[] arguments) {
    ImageWorkload workload =
        ImageWorkload.generate(
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]));
    System.out.printf(
        "snapshot: %d MB%n",
        workload.snapshot().stream().mapToLong(ByteBuffer::remaining).sum() / 1_000_000);
    measureOperation(
        "Towline",
        workload,
        MetadataImage.EMPTY,
        ImageBenchmark::replayTowline,
        ImageBenchmark::writeTowline);
    measureOperation(
        "stock",
        workload,
        org.apache.kafka.image.MetadataImage.EMPTY,
        ImageBenchmark::replayStock,
        ImageBenchmark::writeStock);
  }

  private static <I> void measureOperation(
      String name,
      ImageWorkload workload,
      I emptyImage,
      BiFunction<I, List<ByteBuffer>, I> replay,
      ToLongFunction<I> write) {
    long bytesBefore = measureLiveBytes();
    I image = replay.apply(emptyImage, workload.snapshot());
    System.out.printf(
        "%-8s heap of the image: %d MB%n", name, (measureLiveBytes() - bytesBefore) / 1_000_000);
    printTimes(name, "snapshot load", () -> replay.apply(emptyImage, workload.snapshot()));
    printTimes(name, "snapshot encoding", () -> write.applyAsLong(image));
    printTimes(
        name, "50,000 reassignments", () -> replayEach(image, workload.reassignments(), replay));
    printTimes(name, "50,000 ISR changes", () -> replayEach(image, workload.isrChanges(), replay));

    printTimes(
        name,
        "50,000 scattered ISR changes",
        () -> replayEach(image, workload.scatteredIsrChanges(), replay));
    printTimes(
        name,
        "1,000 one-record batches",
        () -> replayEach(image, workload.singleChanges(), replay));
  }

  /** Builds one image for each batch, as a node that keeps up with the log does. */
  private static <I> I replayEach(
      I base, List<ByteBuffer> batches, BiFunction<I, List<ByteBuffer>, I> replay) {
    I image = base;
    for (ByteBuffer batch : batches) {
      image = replay.apply(image, List.of(batch));
    }
    return image;
  }

  private static MetadataImage replayTowline(MetadataImage base, List<ByteBuffer> batches) {
    MetadataImageBuilder builder = base.toBuilder();
    for (ByteBuffer batch : batches) {
      builder.setEndOffset(0);
      BatchReplay.replayLogBatch(builder, RecordBatch.wrap(batch));
    }
    return builder.build();
  }

  private static org.apache.kafka.image.MetadataImage replayStock(
      org.apache.kafka.image.MetadataImage base, List<ByteBuffer> batches) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(base).build();
    for (ByteBuffer batch : batches) {
      for (RecordCursor cursor = RecordBatch.wrap(batch).openCursor(); cursor.next(); ) {
        delta.replay(
            MetadataRecordSerde.INSTANCE
                .read(new ByteBufferAccessor(cursor.requireValue()), cursor.valueSize())
                .message());
      }
    }
    return delta.apply(MetadataProvenance.EMPTY);
  }

  private static long writeTowline(MetadataImage image) {
    var batches = new SnapshotBatches(image, 0);
    batches.forEachRemaining(Objects::requireNonNull);
    return batches.encodedBytes();
  }

  /** Encodes the records' values only: stock is spared the batches and their checksums. */
  private static long writeStock(org.apache.kafka.image.MetadataImage image) {
    var buffer = ByteBuffer.allocate(MAX_RECORD_BYTES);
    var writer =
        new ImageWriter() {
          long sizeBytes;

          @Override
          public void write(ApiMessageAndVersion record) {
            var cache = new ObjectSerializationCache();
            sizeBytes += MetadataRecordSerde.INSTANCE.recordSize(record, cache);
            MetadataRecordSerde.INSTANCE.write(
                record, cache, new ByteBufferAccessor(buffer.clear()));
          }

          @Override
          public void close(boolean isComplete) {}
        };
    image.write(writer, new ImageWriterOptions.Builder(image).build());
    return writer.sizeBytes;
  }

  private static void printTimes(String name, String phase, Supplier<?> run) {
    var timesMs = new double[RUN_COUNT];
    for (int index = 0; index < RUN_COUNT; index++) {
      long startNanos = System.nanoTime();
      Objects.requireNonNull(run.get());
      timesMs[index] = (System.nanoTime() - startNanos) / NANOS_PER_MS;
    }
    Arrays.sort(timesMs);
    System.out.printf(
        "%-8s %s: median %.1f ms (%.1f to %.1f)%n",
        name, phase, timesMs[RUN_COUNT / 2], timesMs[0], timesMs[RUN_COUNT - 1]);
  }

  private static long measureLiveBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
