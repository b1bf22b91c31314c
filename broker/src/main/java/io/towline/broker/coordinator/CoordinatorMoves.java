package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;

import io.towline.broker.client.BrokerLists;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The recent leaders of a coordinator topic's partitions, which decide the partitions that this
 * broker must list. Thread-safe.
 */
final class CoordinatorMoves {
  /** No leader, or one that this broker has not seen. Every broker lists in its place. */
  private static final int UNKNOWN_LEADER = Partition.NO_LEADER;

  /** Some of the topic's {@code partitionCount} partitions, by their current leader. */
  record Selection(Map<Integer, List<Integer>> indexesByLeader, int partitionCount) {}

  private final String topicName;
  private final int localId;

  /** By partition index, the time at which each former leader was replaced. */
  private final Map<Integer, Map<Integer, Long>> resignationTimesMs = new HashMap<>();

  /** By partition index, the leader before the current one. */
  private final Map<Integer, Integer> predecessorIds = new HashMap<>();

  /** By broker id, the latest unfencing after the creation of the topic. */
  private final Map<Integer, Long> returnTimesMs = new HashMap<>();

  private MetadataImage image = MetadataImage.EMPTY;
  private boolean isServing;

  CoordinatorMoves(String topicName, int localId) {
    this.topicName = topicName;
    this.localId = localId;
  }

  /** A client may be retrying a listing that an earlier process of this broker did not answer. */
  synchronized void recordServingStart(MetadataImage current, long nowMs) {
    applyImage(current, nowMs);
    isServing = true;
    Topic topic = image.getTopic(topicName);
    if (topic != null) {
      returnTimesMs.put(localId, nowMs);
      for (int index = 0; index < topic.partitionCount(); index++) {
        recordResignation(index, UNKNOWN_LEADER, nowMs);
      }
    }
  }

  /** Ignores an image that is not later than the previous one. */
  synchronized void applyImage(MetadataImage next, long nowMs) {
    if (next.endOffset() <= image.endOffset()) {
      return;
    }
    Topic topic = next.getTopic(topicName);
    if (isServing && topic != null) {
      recordReturns(next, nowMs);
      Topic previousTopic = image.getTopic(topicName);
      if (previousTopic != null) {
        recordMoves(previousTopic, topic, nowMs);
      }
    }
    image = next;
  }

  /** Returns whether a client's broker list may lack {@code brokerId} although it is unfenced. */
  synchronized boolean hasRecentlyReturned(int brokerId, long nowMs) {
    return returnTimesMs.getOrDefault(brokerId, Long.MIN_VALUE) > nowMs - OVERLAP_MS;
  }

  /** Returns whether {@code brokerId} is unfenced, and has not returned since any list in use. */
  synchronized boolean isEstablished(int brokerId, long nowMs) {
    return isUnfenced(image, brokerId)
        && returnTimesMs.getOrDefault(brokerId, Long.MIN_VALUE) <= nowMs - BrokerLists.MAX_AGE_MS;
  }

  /** Returns the predecessor for partition {@code index}, only while this broker may be unknown. */
  synchronized OptionalInt findDelegate(int index, long nowMs) {
    return hasRecentlyReturned(localId, nowMs)
        ? findPredecessor(index, nowMs)
        : OptionalInt.empty();
  }

  /** Returns the previous leader of partition {@code index}, if it is established. */
  synchronized OptionalInt findPredecessor(int index, long nowMs) {
    int predecessorId = predecessorIds.getOrDefault(index, UNKNOWN_LEADER);
    return isEstablished(predecessorId, nowMs)
        ? OptionalInt.of(predecessorId)
        : OptionalInt.empty();
  }

  synchronized int getPartitionCount() {
    Topic topic = image.getTopic(topicName);
    return topic == null ? 0 : topic.partitionCount();
  }

  /**
   * Returns the partitions whose index {@code isRequired}, and those that had one of these leaders
   * within the overlap period: this broker, none, or an unfenced broker that the client does not
   * know.
   */
  synchronized Selection selectPartitions(
      IntPredicate isUnknownToClient, IntPredicate isRequired, long nowMs) {
    IntPredicate isListedHere =
        id ->
            id == localId
                || id == UNKNOWN_LEADER
                || (isUnknownToClient.test(id) && isUnfenced(image, id));
    Map<Integer, List<Integer>> indexesByLeader = new TreeMap<>();
    Topic topic = image.getTopic(topicName);
    for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
      int leaderId = topic.requirePartition(index).leader();
      if (isListedHere.test(leaderId)
          || isRequired.test(index)
          || resignationTimesMs.getOrDefault(index, Map.of()).entrySet().stream()
              .anyMatch(former ->
                  former.getValue() > nowMs - OVERLAP_MS && isListedHere.test(former.getKey()))) {
        indexesByLeader.computeIfAbsent(leaderId, _ -> new ArrayList<>()).add(index);
      }
    }
    return new Selection(indexesByLeader, getPartitionCount());
  }

  private void recordReturns(MetadataImage next, long nowMs) {
    for (int brokerId : new MetadataChanges(image, next).getChangedBrokerIds()) {
      Broker previous = image.getBroker(brokerId);
      Broker current = next.getBroker(brokerId);
      if (current != null
          && !current.isFenced()
          && (previous == null || previous.isFenced() || previous.epoch() != current.epoch())) {
        returnTimesMs.put(brokerId, nowMs);
      }
    }
  }

  private void recordMoves(Topic previousTopic, Topic topic, long nowMs) {
    int partitionCount = Math.min(previousTopic.partitionCount(), topic.partitionCount());
    for (int index = 0; index < partitionCount; index++) {
      Partition previous = previousTopic.requirePartition(index);
      Partition current = topic.requirePartition(index);
      if (current.leader() != previous.leader()) {
        recordResignation(index, previous.leader(), nowMs);
        predecessorIds.put(index, previous.leader());
        if (current.leaderEpoch() > previous.leaderEpoch() + 1) {
          recordResignation(index, UNKNOWN_LEADER, nowMs);
        }
      }
    }
  }

  private void recordResignation(int index, int leaderId, long nowMs) {
    Map<Integer, Long> timesMs = resignationTimesMs.computeIfAbsent(index, _ -> new HashMap<>());
    timesMs.values().removeIf(timeMs -> timeMs <= nowMs - OVERLAP_MS);
    timesMs.put(leaderId, nowMs);
  }

  private static boolean isUnfenced(MetadataImage image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && !broker.isFenced();
  }
}
