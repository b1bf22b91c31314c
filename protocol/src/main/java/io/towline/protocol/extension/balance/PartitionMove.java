package io.towline.protocol.extension.balance;

import java.util.List;

/**
 * A planned or running move.
 *
 * @param totalBytes the size of all replicas that it adds; 0 for a change of the leader
 * @param copiedBytes their size at the last sample
 */
public record PartitionMove(
    String topicName,
    int index,
    MoveReason reason,
    List<Integer> source,
    List<Integer> target,
    long totalBytes,
    long copiedBytes) {}
