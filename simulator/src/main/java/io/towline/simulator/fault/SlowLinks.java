package io.towline.simulator.fault;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.engine.SimulatedNetwork.Message;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * From time to time, blocks some of the leader's links and delays some messages of one type.
 * Records then stay on a minority for long, and evidence about a voter is outdated on arrival.
 */
final class SlowLinks {
  private static final long MIN_DELAY_US = 10_000;
  private static final List<Class<?>> MESSAGE_TYPES =
      List.of(
          VoteRequest.class,
          VoteResponse.class,
          FetchRequest.class,
          FetchResponse.class,
          BeginQuorumEpochRequest.class,
          DescribeQuorumResponse.class);

  private enum Traffic {
    ALL,
    OUTBOUND,
    INBOUND,
    RECORDS
  }

  private final QuorumCluster cluster;
  private final FaultInjector faults;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<Traffic> blockedTraffic;
  private final long maxDelayUs;
  private final long maxIntervalMs;
  private final double slowMessageProbability;

  SlowLinks(QuorumCluster cluster, FaultInjector faults) {
    this.cluster = cluster;
    this.faults = faults;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    blockedTraffic =
        Stream.generate(() -> scheduler.pickRandom(List.of(Traffic.values()))).limit(2).toList();
    maxDelayUs = scheduler.drawLogUniform(1_000_000, 5_000_000);
    maxIntervalMs = scheduler.drawLogUniform(1000, 6000);
    slowMessageProbability = random.nextBoolean() ? random.nextDouble(0.5) : 0;
  }

  /** Delays messages until {@code faults} stops. */
  void start() {
    drawDelays();
  }

  /** Blocks some links of {@code node}. Each one heals at its own time. */
  void blockLinks(QuorumNode node) {
    double probability = random.nextDouble(0.3, 0.9);
    for (QuorumNode peer : cluster.getNodes()) {
      if (!peer.equals(node) && random.nextDouble() < probability) {
        scheduleUnblock(blockLink(node, peer));
      }
    }
  }

  void blockVoteRequests(QuorumNode node) {
    scheduler.trace(() -> node.getId() + ": block its Vote requests");
    scheduleUnblock(
        cluster
            .getNetwork()
            .block(message ->
                message.sourceId() == node.getId() && message.body() instanceof VoteRequest));
  }

  private void scheduleUnblock(SimulatedNetwork.BlockRule blockRule) {
    scheduler.scheduleUs(drawDelayUs(), () -> cluster.getNetwork().unblock(blockRule));
  }

  /** Blocks both directions, one of them, or only the records that {@code node} sends. */
  SimulatedNetwork.BlockRule blockLink(QuorumNode node, QuorumNode peer) {
    Predicate<Message> isOutbound =
        message -> message.sourceId() == node.getId() && message.destinationId() == peer.getId();
    Predicate<Message> isInbound =
        message -> message.sourceId() == peer.getId() && message.destinationId() == node.getId();
    Traffic traffic = scheduler.pickRandom(blockedTraffic);
    scheduler.trace(() -> "%d: block %s with %d".formatted(node.getId(), traffic, peer.getId()));
    return cluster
        .getNetwork()
        .block(
            switch (traffic) {
              case ALL -> isOutbound.or(isInbound);
              case OUTBOUND -> isOutbound;
              case INBOUND -> isInbound;
              case RECORDS -> isOutbound.and(SlowLinks::hasRecords);
            });
  }

  private static boolean hasRecords(Message message) {
    return message.body() instanceof FetchSnapshotResponse
        || (message.body() instanceof FetchResponse response
            && response.responses().stream()
                .map(topic -> topic.partitions().getFirst().records())
                .anyMatch(records -> records != null && records.sizeBytes() > 0));
  }

  private void drawDelays() {
    if (faults.isStopped()) {
      return;
    }
    QuorumNode leader = cluster.findLeader();
    blockLinks(leader != null ? leader : scheduler.pickRandom(cluster.getNodes()));
    Class<?> slowType = scheduler.pickRandom(MESSAGE_TYPES);
    cluster
        .getNetwork()
        .setExtraDelayUs(message ->
            slowType.isInstance(message.body()) && random.nextDouble() < slowMessageProbability
                ? drawDelayUs()
                : 0);
    scheduler.scheduleMs(random.nextLong(maxIntervalMs), this::drawDelays);
  }

  private long drawDelayUs() {
    return random.nextLong(MIN_DELAY_US, maxDelayUs);
  }
}
