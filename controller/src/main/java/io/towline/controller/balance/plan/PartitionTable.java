package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Numbers an image's partitions by descending size, so that the planner's passes read memory
 * sequentially, and holds each one's size and write rate.
 */
final class PartitionTable {
  /** While samples are merged, the bits above a rate hold the seconds that it covers. */
  private static final int RATE_BIT_COUNT = 48;

  private static final long RATE_MASK = (1L << RATE_BIT_COUNT) - 1;

  final long[] sizesBytes;
  final long[] byteRates;

  /** Each partition's position in the image, in whose order the objects are adjacent in memory. */
  final int[] positions;

  /** In the order of the image. */
  final List<Topic> topics = new ArrayList<>();

  /** By topic index. */
  private final int[] firstPositions;

  /** By position. */
  private final int[] topicIndexes;

  PartitionTable(PlanInput input) {
    this(input, BrokerLoad::byteRates);
  }

  PartitionTable(PlanInput input, Function<BrokerLoad, float[]> rateSelector) {
    int count = input.image().partitionCount();
    firstPositions = new int[input.image().topicCount() + 1];
    var topicIndexesBySlot = new Int2IntOpenHashMap(input.image().topicCount());
    topicIndexesBySlot.defaultReturnValue(-1);
    for (Topic topic : input.image().getTopics()) {
      topicIndexesBySlot.put(topic.slot(), topics.size());
      firstPositions[topics.size() + 1] = firstPositions[topics.size()] + topic.partitionCount();
      topics.add(topic);
    }
    long[] sizesAndRates = new long[2 * count];
    for (BrokerLoad load : input.loads().values()) {
      mergeSample(
          load, rateSelector.apply(load), topicIndexesBySlot, firstPositions, sizesAndRates);
    }
    long[] keys = new long[count];
    Arrays.setAll(keys, position -> createSortKey(sizesAndRates[2 * position], position));
    positions = sortDescending(keys);
    sizesBytes = new long[count];
    byteRates = new long[count];
    for (int number = 0; number < count; number++) {
      sizesBytes[number] = sizesAndRates[2 * positions[number]];
      byteRates[number] = sizesAndRates[2 * positions[number] + 1] & RATE_MASK;
    }
    topicIndexes = new int[count];
    for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
      Arrays.fill(
          topicIndexes, firstPositions[topicIndex], firstPositions[topicIndex + 1], topicIndex);
    }
  }

  int getCount() {
    return sizesBytes.length;
  }

  Topic getTopic(int number) {
    return topics.get(topicIndexes[positions[number]]);
  }

  int getIndex(int number) {
    return positions[number] - firstPositions[topicIndexes[positions[number]]];
  }

  /** Returns the partition's key in a {@link BrokerLoad}. */
  long getKey(int number) {
    return BrokerLoad.createKey(getTopic(number), getIndex(number));
  }

  Partition getPartition(int number) {
    return getTopic(number).requirePartition(getIndex(number));
  }

  /** Combines a weight, rounded to 24 significant bits, with a partition number. */
  static long createSortKey(long weight, int number) {
    return ((long) Float.floatToRawIntBits((float) weight) << Integer.SIZE) | number;
  }

  /** Sorts {@code keys}, and returns their partition numbers by descending weight. */
  static int[] sortDescending(long[] keys) {
    Arrays.sort(keys);
    int[] numbers = new int[keys.length];
    Arrays.setAll(numbers, index -> (int) keys[keys.length - 1 - index]);
    return numbers;
  }

  /**
   * A partition has the size of its largest replica, since others may still be copying, and the
   * rate of the one that has been observed longest.
   */
  private static void mergeSample(
      BrokerLoad load,
      float[] rates,
      Int2IntOpenHashMap topicIndexesBySlot,
      int[] firstPositions,
      long[] values) {
    long[] keys = load.keys();
    for (int index = 0; index < keys.length; index++) {
      int topicIndex = topicIndexesBySlot.get(BrokerLoad.getTopicSlot(keys[index]));
      if (topicIndex < 0) {
        continue;
      }
      int position = firstPositions[topicIndex] + BrokerLoad.getPartitionIndex(keys[index]);
      if (position < firstPositions[topicIndex + 1]) {
        values[2 * position] = Math.max(values[2 * position], load.sizesBytes()[index]);
        long observedRate =
            (long) load.observedSeconds()[index] << RATE_BIT_COUNT
                | Math.clamp((long) rates[index], 0, RATE_MASK);
        values[2 * position + 1] = Math.max(values[2 * position + 1], observedRate);
      }
    }
  }
}
