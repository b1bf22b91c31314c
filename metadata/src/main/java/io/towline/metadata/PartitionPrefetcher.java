package io.towline.metadata;

import io.towline.metadata.collection.IntTrie;
import org.jspecify.annotations.Nullable;

/**
 * Loads scattered partitions into the processor's cache. One lookup has about eight cache misses in
 * a row. Each loop here follows one or two references for many keys, so their misses overlap. See
 * journal/decisions/delivery/packed-image.md.
 */
final class PartitionPrefetcher {
  /** The cache lines of this many partitions fit in the first-level cache. */
  static final int BLOCK_KEY_COUNT = 32;

  /** Keeps the compiler from removing the reads. Its value is meaningless. */
  @SuppressWarnings("UnusedVariable")
  private static int readSum;

  private PartitionPrefetcher() {}

  /** Loads the existing partitions of {@code keys} from {@code startIndex} to {@code endIndex}. */
  static void prefetchKeys(IntTrie<Topic> topicsBySlot, long[] keys, int startIndex, int endIndex) {
    @Nullable Topic[] topics = new Topic[endIndex - startIndex];
    for (int offset = 0; offset < topics.length; offset++) {
      topics[offset] = topicsBySlot.get((int) (keys[startIndex + offset] >>> Integer.SIZE));
    }
    int sum = 0;
    for (Topic topic : topics) {
      if (topic != null) {
        sum += (int) topic.id().high() + topic.partitions().getIndexLimit();
      }
    }
    for (int offset = 0; offset < topics.length; offset++) {
      Topic topic = topics[offset];
      if (topic != null) {
        sum += topic.partitions().touchPosition((int) keys[startIndex + offset]);
      }
    }
    for (int offset = 0; offset < topics.length; offset++) {
      Topic topic = topics[offset];
      if (topic != null) {
        sum += topic.partitions().touch((int) keys[startIndex + offset]);
      }
    }
    readSum = sum;
  }
}
