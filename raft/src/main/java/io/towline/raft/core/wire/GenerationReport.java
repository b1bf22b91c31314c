package io.towline.raft.core.wire;

import io.towline.protocol.extension.HealthReport;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.raft.core.model.ReplicaKey;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a {@link QuorumRequests#buildRecoveryProbe} and its generation. They travel in the
 * fields that a health probe uses for its {@link HealthReport}.
 */
public record GenerationReport(ReplicaKey sender, long generation) {
  /** Far above any time in milliseconds, and low enough that no increment overflows. */
  private static final long MAX_GENERATION = 1L << 56;

  /** Returns null if {@code request}, which must be a probe, has no valid report. */
  public static @Nullable GenerationReport read(FetchRequest request) {
    FetchRequest.Partition partition =
        MetadataPartition.findOnly(request.topics(), FetchRequest.Topic::partitions);
    return partition == null
            || partition.partitionMaxBytes() < 0
            || partition.logStartOffset() < 0
            || partition.logStartOffset() > MAX_GENERATION
        ? null
        : new GenerationReport(
            new ReplicaKey(partition.partitionMaxBytes(), partition.replicaDirectoryId()),
            partition.logStartOffset());
  }
}
