package io.towline.protocol.extension.balance;

import java.util.List;

/**
 * The {@link #MAX_COUNT} topics and partitions with the highest write rates, in descending order.
 */
public record Hotspots(List<Topic> topics, List<Partition> partitions) {
  public static final int MAX_COUNT = 20;

  /** A topic. Its size counts one replica of each partition. */
  public record Topic(String name, long byteRate, long sizeBytes) {}

  /** A partition, with its current leader. */
  public record Partition(
      String topicName, int index, int leaderId, long byteRate, long sizeBytes) {}
}
