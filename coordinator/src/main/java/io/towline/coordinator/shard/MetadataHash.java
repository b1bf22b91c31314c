package io.towline.coordinator.shard;

import io.towline.protocol.Uuid;
import it.unimi.dsi.fastutil.HashCommon;

/** Detects a change of the partitions that a group assigns. */
public final class MetadataHash {
  private MetadataHash() {}

  /** Returns {@code hash}, which starts at 0, with one more topic. */
  public static long addTopic(long hash, Uuid topicId, int partitionCount) {
    return HashCommon.mix(HashCommon.mix(hash + topicId.high()) + topicId.low()) + partitionCount;
  }
}
