package io.towline.protocol.extension;

import io.towline.protocol.message.fetch.FetchRequest;

/**
 * How well a voter would lead. It travels in two fields of a quorum probe that no other quorum code
 * reads.
 *
 * @param delayMs the sender's round trip to a majority or its disk write, whichever takes longer;
 *     -1 if it does not offer to replace a slow leader
 * @param observerCount the observers that have asked the sender for the leader lately
 */
public record HealthReport(long delayMs, int observerCount) {
  /** The values of these fields in every other Fetch. */
  public static final HealthReport NONE = new HealthReport(-1, 0);

  /** Reads a request that has exactly one partition. */
  public static HealthReport read(FetchRequest request) {
    FetchRequest.Partition partition = request.topics().getFirst().partitions().getFirst();
    return new HealthReport(partition.logStartOffset(), partition.partitionMaxBytes());
  }
}
