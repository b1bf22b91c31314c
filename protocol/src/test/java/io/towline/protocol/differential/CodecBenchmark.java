package io.towline.protocol.differential;

import io.towline.protocol.Codec;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Prints the time to decode and encode random messages with the generated codecs and with stock's
 * classes, alternately. Arguments: schema names such as {@code FetchRequest}.
 */
public final class CodecBenchmark {
  private static final int MESSAGE_COUNT = 256;
  private static final int ROUND_COUNT = 9;
  private static final long ROUND_NANOS = 200_000_000;

  private interface Operation {
    Object run(int messageIndex) throws ReflectiveOperationException;
  }

  /** Keeps the compiler from removing the measured work. */
  private static final Object[] RESULTS = new Object[MESSAGE_COUNT];

  private CodecBenchmark() {}

  public static void main(String[] names) throws ReflectiveOperationException {
    for (SchemaPair pair : SchemaPair.listAll()) {
      if (List.of(names).contains(pair.toString())) {
        compareCodecs(pair, pair.codec());
      }
    }
  }

  private static <T> void compareCodecs(SchemaPair pair, Codec<T> codec)
      throws ReflectiveOperationException {
    short version = codec.maxVersion();
    var generator = new RandomValues(1, version, false);
    var encoded = new ArrayList<ByteBuffer>();
    var values = new ArrayList<T>();
    var stockValues = new ArrayList<Message>();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      stockValues.add(generator.generateStockMessage(pair.stockClass()));
      encoded.add(MessageUtil.toByteBufferAccessor(stockValues.getLast(), version).buffer());
      values.add(codec.decode(encoded.getLast(), version));
    }
    var stockConstructor =
        pair.stockClass()
            .getConstructor(org.apache.kafka.common.protocol.Readable.class, short.class);
    String label =
        "%s v%d (%d bytes)"
            .formatted(
                pair,
                version,
                encoded.stream().mapToInt(ByteBuffer::remaining).sum() / MESSAGE_COUNT);
    printComparison(
        label + " decode",
        index -> codec.decode(encoded.get(index), version),
        index ->
            stockConstructor.newInstance(
                new ByteBufferAccessor(encoded.get(index).slice()), version));
    // The network layer and the log reuse a writer. Stock allocates a buffer for each message.
    var writer = new WireWriter();
    printComparison(
        label + " encode",
        index -> {
          writer.reset();
          codec.write(writer, values.get(index), version);
          return writer.toBuffer();
        },
        index -> MessageUtil.toByteBufferAccessor(stockValues.get(index), version));
  }

  private static void printComparison(String label, Operation towline, Operation stock)
      throws ReflectiveOperationException {
    long[] towlineNanos = new long[ROUND_COUNT];
    long[] stockNanos = new long[ROUND_COUNT];
    // The negative rounds warm up.
    for (int round = -3; round < ROUND_COUNT; round++) {
      towlineNanos[Math.max(round, 0)] = measureNanos(towline);
      stockNanos[Math.max(round, 0)] = measureNanos(stock);
    }
    System.out.printf(
        "%s: towline %s, stock %s%n", label, formatRange(towlineNanos), formatRange(stockNanos));
  }

  private static long measureNanos(Operation operation) throws ReflectiveOperationException {
    long startNanos = System.nanoTime();
    long operationCount = 0;
    while (System.nanoTime() - startNanos < ROUND_NANOS) {
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        RESULTS[index] = operation.run(index);
      }
      operationCount += MESSAGE_COUNT;
    }
    return (System.nanoTime() - startNanos) / operationCount;
  }

  private static String formatRange(long[] nanos) {
    Arrays.sort(nanos);
    return "%d ns (%d-%d)".formatted(nanos[ROUND_COUNT / 2], nanos[0], nanos[ROUND_COUNT - 1]);
  }
}
