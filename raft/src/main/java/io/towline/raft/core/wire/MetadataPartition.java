package io.towline.raft.core.wire;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The one partition that every quorum message names. */
public final class MetadataPartition {
  public static final String TOPIC_NAME = "__cluster_metadata";
  public static final int INDEX = 0;

  private MetadataPartition() {}

  /** Returns the only partition of the only topic, or null if a count is not 1. */
  public static <T, P> @Nullable P findOnly(List<T> topics, Function<T, List<P>> getPartitions) {
    if (topics.size() != 1) {
      return null;
    }
    List<P> partitions = getPartitions.apply(topics.getFirst());
    return partitions.size() == 1 ? partitions.getFirst() : null;
  }

  public static boolean matches(String topicName, int partitionIndex) {
    return topicName.equals(TOPIC_NAME) && partitionIndex == INDEX;
  }
}
