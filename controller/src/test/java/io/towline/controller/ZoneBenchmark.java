package io.towline.controller;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.ForeignChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.log.BatchReplay;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.record.RecordBatch;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Prints the CPU time of the controller thread and of one broker's replay, and the live heap of
 * both, through a zone's failure and return, without a network. Its arguments are the broker count
 * and the topic count. With {@code -DshuffleProposals=true}, ISRs expand in a random order.
 */
public final class ZoneBenchmark {
  private static final long TIMEOUT_MS = 60_000;
  private static final int PROPOSALS_PER_REQUEST = 20;

  private final ZoneCluster cluster;
  private final int brokerCount;
  private final ForeignChanges foreignChanges = new ForeignChanges();
  private MetadataImage brokerImage = MetadataImage.createForBroker(2).withEndOffset(1);
  private long replayNanos;
  private long batchBytes;

  private ZoneBenchmark(int brokerCount, int topicCount) {
    this.brokerCount = brokerCount;
    cluster = new ZoneCluster(brokerCount, topicCount, this::replayBatch);
    cluster.isClockMeasured = true;
  }

  public static void main(String[] arguments) {
    new ZoneBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1])).runPhases();
  }

  private void runPhases() {
    int partitionCount = cluster.image.partitionCount();
    measurePhase("idle", () -> false, 3_000);
    long startOffset = cluster.image.endOffset();
    cluster.isUnresponsive = brokerId -> brokerId % 3 == 0;
    measurePhase(
        "silence until half of the leaders have moved",
        () -> countMovedLeaders() > partitionCount / 6,
        TIMEOUT_MS);
    cluster.killBroker(1);
    measurePhase(
        "another broker's failover",
        () -> requireNonNull(cluster.image.getBroker(1)).isFenced(),
        TIMEOUT_MS);
    measurePhase("the other leaders", () -> countMovedLeaders() >= partitionCount / 3, TIMEOUT_MS);
    measurePhase(
        "followers", () -> cluster.image.endOffset() - startOffset >= partitionCount, TIMEOUT_MS);
    measurePhase("suspected", () -> false, 3_000);
    measurePhase("fences", () -> cluster.countFencedBrokers() > brokerCount / 3, TIMEOUT_MS);
    cluster.isUnresponsive = _ -> false;
    measurePhase("unfencing", () -> cluster.countFencedBrokers() == 0, TIMEOUT_MS);
    List<List<AlterPartitionRequest.Topic>> proposals =
        IntStream.range(0, brokerCount).mapToObj(cluster::listFullIsrProposals).toList();
    cluster.relayProposals(RelayClientId.Lane.EXPANSIONS);
    if (Boolean.getBoolean("shuffleProposals")) {
      proposals.forEach(Collections::shuffle);
    }
    measurePhase(
        "ISRs", () -> cluster.core.getEngine().isIdle() && !submitRound(proposals), TIMEOUT_MS);
    measurePhase("leaderships", () -> countMovedLeaders() == 0, TIMEOUT_MS);
    cluster.isUnresponsive = _ -> true;
    measurePhase(
        "all brokers silent", () -> cluster.countFencedBrokers() == brokerCount, TIMEOUT_MS);
    measurePhase("all brokers fenced", () -> false, 5_000);
    cluster.isUnresponsive = _ -> false;
    measurePhase(
        "all brokers return",
        () -> cluster.image.countPartitions(PartitionCondition.LEADERLESS) == 0,
        TIMEOUT_MS);
    cluster.isUnresponsive = _ -> true;
    measurePhase("power loss", () -> cluster.countFencedBrokers() == brokerCount, TIMEOUT_MS);
    IntStream.range(0, brokerCount).forEach(cluster::registerBroker);
    measurePhase(
        "unverified registrations", () -> cluster.core.getEngine().isIdle(), 5 * TIMEOUT_MS);
    cluster.isUnresponsive = _ -> false;
    measurePhase(
        "log comparisons",
        () -> cluster.image.countPartitions(PartitionCondition.LEADERLESS) == 0,
        5 * TIMEOUT_MS);
  }

  /** Submits and removes the first proposals of each leader. Returns false if none remained. */
  private boolean submitRound(List<List<AlterPartitionRequest.Topic>> proposalsByLeaderId) {
    boolean hasSubmitted = false;
    for (int leaderId = 0; leaderId < brokerCount; leaderId++) {
      List<AlterPartitionRequest.Topic> remaining = proposalsByLeaderId.get(leaderId);
      if (!remaining.isEmpty()) {
        var next = remaining.subList(0, Math.min(PROPOSALS_PER_REQUEST, remaining.size()));
        cluster.submitProposals(leaderId, List.copyOf(next));
        next.clear();
        hasSubmitted = true;
      }
    }
    return hasSubmitted;
  }

  private void replayBatch(RecordBatch batch) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    MetadataImageBuilder builder = brokerImage.toBuilder();
    BatchReplay.replayLogBatch(builder, batch, foreignChanges);
    brokerImage = builder.build();
    replayNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    batchBytes += batch.sizeBytes();
  }

  private int countMovedLeaders() {
    return cluster.image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER);
  }

  private void measurePhase(String name, BooleanSupplier isComplete, long timeoutMs) {
    long startOffset = cluster.image.endOffset();
    cluster.cpuNanos = 0;
    replayNanos = 0;
    batchBytes = 0;
    cluster.longestPollNanos = 0;
    long elapsedMs = cluster.runUntil(isComplete, timeoutMs);
    System.gc();
    System.out.printf(
        "%-45s elapsed_ms=%5d cpu_ms=%5d longest_poll_ms=%4d records=%7d kib=%5d replay_ms=%4d heap_mib=%d%n",
        name,
        elapsedMs,
        cluster.cpuNanos / 1_000_000,
        cluster.longestPollNanos / 1_000_000,
        cluster.image.endOffset() - startOffset,
        batchBytes >> 10,
        replayNanos / 1_000_000,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
  }
}
