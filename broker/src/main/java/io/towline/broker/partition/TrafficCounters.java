package io.towline.broker.partition;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Counts a broker's traffic and ISR changes, in total and by topic. A request adds only to its
 * replica's array, which {@link #takeSnapshot} drains. Thread-safe.
 */
public final class TrafficCounters {
  /** Further topics count only in the totals. */
  private static final int MAX_TOPIC_COUNT = 1000;

  /** What is counted. The frequent kinds are first, so that they share a cache line. */
  public enum Kind {
    PRODUCED_BATCHES,
    PRODUCED_RECORDS,
    PRODUCED_BYTES,
    FETCHED_PARTITIONS,
    REPLICATION_BYTES_IN,
    REPLICATION_BYTES_OUT,
    CONSUMED_BYTES,
    PRODUCE_ERRORS,
    PRODUCE_FAILURES,
    OVERSIZED_BYTES,
    FETCH_ERRORS,
    ISR_SHRINKS,
    ISR_EXPANSIONS;

    @SuppressWarnings("EnumOrdinal") // The index is never stored or sent.
    private int getIndex() {
      return CLOSED_INDEX + 1 + ordinal();
    }
  }

  /** Totals since start-up, and each topic's counts since its first traffic. */
  public record Snapshot(Map<Kind, Long> totals, Map<String, Map<Kind, Long>> topics) {}

  /** The bytes that clients wrote to and read from one replica. */
  public record ReplicaBytes(long produced, long consumed) {}

  private record TopicCounts(String name, Map<Kind, Long> counts) {}

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The element of a replica's array that is 1 once no snapshot will drain it. */
  private static final int CLOSED_INDEX = 0;

  /** For requests that name no local replica. */
  private final AtomicLongArray unassignedCounts = createPendingCounts();

  @GuardedBy("this")
  private final Map<Kind, Long> totals = new EnumMap<>(Kind.class);

  @GuardedBy("this")
  private final Map<Uuid, TopicCounts> topics = new HashMap<>();

  /** The open replicas with traffic since the last {@link #takeReplicaBytes}. */
  @GuardedBy("this")
  private Map<PartitionReplica, ReplicaBytes> bytesByReplica = new HashMap<>();

  TrafficCounters() {
    for (Kind kind : KINDS) {
      totals.put(kind, 0L);
    }
  }

  /** Counts an acknowledged batch. */
  public void recordProduce(PartitionReplica replica, int recordCount, int sizeBytes) {
    addAmount(replica, Kind.PRODUCED_BATCHES, 1);
    addAmount(replica, Kind.PRODUCED_RECORDS, recordCount);
    addAmount(replica, Kind.PRODUCED_BYTES, sizeBytes);
  }

  public void recordProduceError(
      @Nullable PartitionReplica replica, ErrorCode error, int sizeBytes) {
    addAmount(replica, Kind.PRODUCED_BATCHES, 1);
    addAmount(replica, Kind.PRODUCE_ERRORS, 1);
    // Alerts on stock's count of failures expect it to ignore leader changes and these errors.
    switch (error) {
      case MESSAGE_TOO_LARGE -> addAmount(replica, Kind.OVERSIZED_BYTES, sizeBytes);
      case NOT_LEADER_OR_FOLLOWER,
          UNKNOWN_TOPIC_OR_PARTITION,
          UNKNOWN_TOPIC_ID,
          TOPIC_AUTHORIZATION_FAILED,
          RECORD_LIST_TOO_LARGE,
          CORRUPT_MESSAGE -> {}
      default -> addAmount(replica, Kind.PRODUCE_FAILURES, 1);
    }
  }

  /** Counts one partition of a Fetch response. */
  public void recordFetch(
      @Nullable PartitionReplica replica, boolean isConsumer, ErrorCode error, int sizeBytes) {
    addAmount(replica, Kind.FETCHED_PARTITIONS, 1);
    if (error == ErrorCode.KAFKA_STORAGE_ERROR) {
      addAmount(replica, Kind.FETCH_ERRORS, 1);
    } else if (isConsumer) {
      addAmount(replica, Kind.CONSUMED_BYTES, sizeBytes);
    } else {
      addAmount(replica, Kind.REPLICATION_BYTES_OUT, sizeBytes);
    }
  }

  /** Returns the counts, and drops those of the topics that have none of {@code localReplicas}. */
  public Snapshot takeSnapshot(Collection<PartitionReplica> localReplicas) {
    var topicIds = new HashSet<Uuid>();
    for (PartitionReplica replica : localReplicas) {
      topicIds.add(replica.getId().topicId());
      drainCounts(replica);
    }
    drainCounts(null);
    synchronized (this) {
      topics.keySet().retainAll(topicIds);
      var countsByTopic = new HashMap<String, Map<Kind, Long>>();
      topics.values().forEach(topic -> countsByTopic.put(topic.name(), Map.copyOf(topic.counts())));
      return new Snapshot(Map.copyOf(totals), countsByTopic);
    }
  }

  /** Returns the traffic of {@code localReplicas} since the previous call. */
  public Map<PartitionReplica, ReplicaBytes> takeReplicaBytes(
      Collection<PartitionReplica> localReplicas) {
    localReplicas.forEach(this::drainCounts);
    synchronized (this) {
      Map<PartitionReplica, ReplicaBytes> result = bytesByReplica;
      bytesByReplica = new HashMap<>();
      return result;
    }
  }

  static AtomicLongArray createPendingCounts() {
    return new AtomicLongArray(KINDS.size() + 1);
  }

  void recordClose(PartitionReplica replica) {
    replica.getPendingTraffic().set(CLOSED_INDEX, 1);
    drainCounts(replica);
  }

  public void recordReplication(PartitionReplica replica, List<RecordBatch> batches) {
    long sizeBytes = 0;
    for (RecordBatch batch : batches) {
      sizeBytes += batch.sizeBytes();
    }
    addAmount(replica, Kind.REPLICATION_BYTES_IN, sizeBytes);
  }

  /**
   * Compares only {@code state.replicas()}, so a removal by a reassignment does not count as a
   * shrink.
   */
  void recordIsrChange(int[] previousIsr, Partition state) {
    boolean hasShrunk = false;
    boolean hasExpanded = false;
    for (int brokerId : state.replicas()) {
      boolean wasInIsr = BrokerIds.contains(previousIsr, brokerId);
      hasShrunk |= wasInIsr && !state.isInIsr(brokerId);
      hasExpanded |= !wasInIsr && state.isInIsr(brokerId);
    }
    addAmount(null, Kind.ISR_SHRINKS, hasShrunk ? 1 : 0);
    addAmount(null, Kind.ISR_EXPANSIONS, hasExpanded ? 1 : 0);
  }

  private void addAmount(@Nullable PartitionReplica replica, Kind kind, long amount) {
    if (amount == 0) {
      return;
    }
    AtomicLongArray pending = getPendingCounts(replica);
    pending.addAndGet(kind.getIndex(), amount);
    if (pending.get(CLOSED_INDEX) != 0) {
      drainCounts(replica);
    }
  }

  private AtomicLongArray getPendingCounts(@Nullable PartitionReplica replica) {
    return replica == null ? unassignedCounts : replica.getPendingTraffic();
  }

  private synchronized void drainCounts(@Nullable PartitionReplica replica) {
    AtomicLongArray pending = getPendingCounts(replica);
    for (Kind kind : KINDS) {
      if (pending.get(kind.getIndex()) == 0) {
        continue;
      }
      long amount = pending.getAndSet(kind.getIndex(), 0);
      totals.merge(kind, amount, Long::sum);
      if (replica != null
          && kind != Kind.REPLICATION_BYTES_IN
          && kind != Kind.REPLICATION_BYTES_OUT) {
        addToTopic(replica, kind, amount);
        addToReplica(replica, kind, amount);
      }
    }
    if (pending.get(CLOSED_INDEX) != 0) {
      bytesByReplica.remove(replica);
    }
  }

  @GuardedBy("this")
  private void addToReplica(PartitionReplica replica, Kind kind, long amount) {
    if (kind == Kind.PRODUCED_BYTES || kind == Kind.CONSUMED_BYTES) {
      bytesByReplica.merge(
          replica,
          kind == Kind.PRODUCED_BYTES ? new ReplicaBytes(amount, 0) : new ReplicaBytes(0, amount),
          (first, second) ->
              new ReplicaBytes(
                  first.produced() + second.produced(), first.consumed() + second.consumed()));
    }
  }

  @GuardedBy("this")
  private void addToTopic(PartitionReplica replica, Kind kind, long amount) {
    Uuid topicId = replica.getId().topicId();
    if (topics.size() < MAX_TOPIC_COUNT || topics.containsKey(topicId)) {
      topics
          .computeIfAbsent(
              topicId, _ -> new TopicCounts(replica.getTopic(), new EnumMap<>(Kind.class)))
          .counts()
          .merge(kind, amount, Long::sum);
    }
  }
}
