package io.towline.bench.data;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * What each stream wrote and had acknowledged. A stream is one producer's records for one
 * partition, numbered from 0. Each stream is written by one thread, and read by others only after
 * it stops.
 */
final class RecordTracker {
  static final int HEADER_BYTES = 16;

  private final int streamsPerProducer;
  private final int recordBytes;
  private final long seed;
  private final int[] partitions;
  final Tally acknowledged;

  /** Per stream, the number of records and an order-independent hash of their offsets. */
  static final class Tally {
    final int[] counts;
    private final long[] digests;

    Tally(int streamCount) {
      counts = new int[streamCount];
      digests = new long[streamCount];
    }

    void add(int stream, int sequence, long offset) {
      counts[stream]++;
      digests[stream] += HashCommon.murmurHash3(HashCommon.murmurHash3(offset + 1) + sequence);
    }

    long getTotal() {
      return Arrays.stream(counts).asLongStream().sum();
    }

    /**
     * Returns the number of streams whose records or offsets differ from those in {@code other}.
     */
    long countMismatches(Tally other) {
      return IntStream.range(0, counts.length)
          .filter(stream ->
              counts[stream] != other.counts[stream] || digests[stream] != other.digests[stream])
          .count();
    }
  }

  RecordTracker(Workload workload) {
    int partitionCount = workload.getPartitionCount();
    streamsPerProducer = workload.getInt("partitions.per.producer");
    recordBytes = workload.getInt("record.bytes");
    if (streamsPerProducer > partitionCount || recordBytes < HEADER_BYTES) {
      throw new IllegalArgumentException(
          "Expected partitions.per.producer <= %d and record.bytes >= %d"
              .formatted(partitionCount, HEADER_BYTES));
    }
    seed = new SplittableRandom().nextLong();
    partitions = new int[Collections.max(workload.getSteps()) * streamsPerProducer];
    acknowledged = new Tally(partitions.length);
    var random = new Random(workload.getString("topic.prefix").hashCode());
    int[] byPopularity = IntArrays.shuffle(IntStream.range(0, partitionCount).toArray(), random);
    double skew = workload.getDouble("partition.skew");
    for (int stream = 0; stream < partitions.length; stream += streamsPerProducer) {
      int[] chosen =
          IntStream.generate(
                  () -> byPopularity[(int) (partitionCount * Math.pow(random.nextDouble(), skew))])
              .distinct()
              .limit(streamsPerProducer)
              .toArray();
      System.arraycopy(chosen, 0, partitions, stream, streamsPerProducer);
    }
  }

  int getStreamCount() {
    return partitions.length;
  }

  int getStreamsPerProducer() {
    return streamsPerProducer;
  }

  int getRecordBytes() {
    return recordBytes;
  }

  int getPartition(int stream) {
    return partitions[stream];
  }

  /** Fills {@code value} with a header and incompressible bytes that follow from it. */
  ByteBuffer writeValue(ByteBuffer value, int stream, int sequence, long dueNanos) {
    value.clear().putInt(stream).putInt(sequence).putLong(dueNanos);
    long word = hashHeader(value.duplicate().position(0));
    while (value.remaining() >= Long.BYTES) {
      word = advance(word);
      value.putLong(word);
    }
    while (value.hasRemaining()) {
      value.put((byte) word);
    }
    return value.flip();
  }

  /** Whether {@code value} is one that {@link #writeValue} wrote in this run. */
  boolean isIntact(ByteBuffer value) {
    if (value.remaining() != recordBytes) {
      return false;
    }
    ByteBuffer rest = value.duplicate();
    long word = hashHeader(rest);
    long difference = 0;
    while (rest.remaining() >= Long.BYTES) {
      word = advance(word);
      difference |= rest.getLong() ^ word;
    }
    while (rest.hasRemaining()) {
      difference |= rest.get() ^ (byte) word;
    }
    return difference == 0;
  }

  private long hashHeader(ByteBuffer header) {
    return HashCommon.murmurHash3(header.getLong() + seed) ^ header.getLong();
  }

  private static long advance(long word) {
    return word * 6_364_136_223_846_793_005L + 1_442_695_040_888_963_407L;
  }
}
