package io.towline.controller.topic;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the replicas of consecutive partitions over racks and brokers.
 *
 * <p>Leaders follow one cycle over all unfenced brokers, so leadership is even whatever the rack
 * sizes. Followers come from the racks after the leader's, each of which hands out its brokers in
 * turn. The distance between a leader's rack and its first follower's rack, and each rack's
 * position, shift after every cycle of leaders, so that a failed broker's load spreads over many
 * others.
 */
final class ReplicaPlacer {
  /**
   * A broker that may receive replicas. All brokers without a rack share one.
   *
   * @param isFenced also true during a controlled shutdown, which ends in a fence
   */
  record Candidate(int brokerId, @Nullable String rack, boolean isFenced) {}

  private record Leader(int brokerId, int rackIndex) {}

  /** The brokers of one rack. */
  private static final class Rack {
    final IntArrayList unfenced = new IntArrayList();
    final IntArrayList fenced = new IntArrayList();
    int cursor;

    /** Returns the next broker that is not among the first {@code count} replicas, or -1. */
    int takeBroker(IntArrayList brokers, int[] replicas, int count) {
      for (int attempt = 0; attempt < brokers.size(); attempt++) {
        int brokerId = brokers.getInt(cursor++ % brokers.size());
        if (!isAssigned(brokerId, replicas, count)) {
          return brokerId;
        }
      }
      return -1;
    }
  }

  private final List<Rack> racks;
  private final List<Leader> leaders = new ArrayList<>();
  private final int candidateCount;
  private final RandomGenerator random;
  private int placedCount;
  private int rackShift;

  ReplicaPlacer(List<Candidate> candidates, RandomGenerator random) {
    this.random = random;
    candidateCount = candidates.size();
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    var racksByName = new LinkedHashMap<String, Rack>();
    for (Candidate candidate : shuffled) {
      Rack rack =
          racksByName.computeIfAbsent(
              Objects.requireNonNullElse(candidate.rack(), ""), _ -> new Rack());
      (candidate.isFenced() ? rack.fenced : rack.unfenced).add(candidate.brokerId());
    }
    racks = List.copyOf(racksByName.values());
    int maxRackSize = racks.stream().mapToInt(rack -> rack.unfenced.size()).max().orElse(0);
    for (int position = 0; position < maxRackSize; position++) {
      for (int rackIndex = 0; rackIndex < racks.size(); rackIndex++) {
        IntArrayList brokers = racks.get(rackIndex).unfenced;
        if (position < brokers.size()) {
          leaders.add(new Leader(brokers.getInt(position), rackIndex));
        }
      }
    }
    // Without this, small topics would always start with one broker from each rack, which favors
    // the brokers of small racks.
    Collections.rotate(leaders, random.nextInt(Math.max(1, leaders.size())));
  }

  /** Returns the replicas of the next partition, with an unfenced broker first. */
  int[] placePartition(int replicationFactor) {
    checkCapacity(replicationFactor);
    int leaderIndex = placedCount++ % leaders.size();
    if (leaderIndex == 0) {
      rackShift++;
      racks.forEach(rack -> rack.cursor = random.nextInt(candidateCount));
    }
    Leader leader = leaders.get(leaderIndex);
    var replicas = new int[replicationFactor];
    replicas[0] = leader.brokerId();
    int otherRackCount = racks.size() - 1;
    for (int step = 0, count = 1; count < replicationFactor; step++) {
      // Each round visits every other rack, and then the leader's.
      int position = step % racks.size();
      int distance = position == otherRackCount ? 0 : 1 + (position + rackShift) % otherRackCount;
      Rack rack = racks.get((leader.rackIndex() + distance) % racks.size());
      int brokerId = rack.takeBroker(rack.unfenced, replicas, count);
      if (brokerId < 0) {
        brokerId = rack.takeBroker(rack.fenced, replicas, count);
      }
      if (brokerId >= 0) {
        replicas[count++] = brokerId;
      }
    }
    return replicas;
  }

  private void checkCapacity(int replicationFactor) {
    if (replicationFactor > candidateCount) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "Cannot place %d replicas: only %d broker(s) are registered and accept replicas."
              .formatted(replicationFactor, candidateCount));
    }
    if (leaders.isEmpty()) {
      // The error is retriable. REQUEST_TIMED_OUT would mean "started" for a timeoutMs of 0.
      throw new ApiException(
          ErrorCode.NOT_ENOUGH_REPLICAS,
          "Cannot place %d replica(s) now: every broker that accepts replicas is fenced or shutting down."
              .formatted(replicationFactor));
    }
  }

  private static boolean isAssigned(int brokerId, int[] replicas, int count) {
    for (int index = 0; index < count; index++) {
      if (replicas[index] == brokerId) {
        return true;
      }
    }
    return false;
  }
}
