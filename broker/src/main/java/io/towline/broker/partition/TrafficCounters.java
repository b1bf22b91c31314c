package io.towline.broker.partition;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts a broker's traffic and ISR changes, in total and by topic. Thread-safe. */
public final class TrafficCounters {
  /** Further topics count only in the totals. */
  private static final int MAX_TOPIC_COUNT = 1000;

  /** What is counted. */
  public enum Kind {
    PRODUCED_BATCHES,
    PRODUCED_RECORDS,
    PRODUCED_BYTES,
    PRODUCE_ERRORS,
    PRODUCE_FAILURES,
    OVERSIZED_BYTES,
    CONSUMED_BYTES,
    FETCHED_PARTITIONS,
    FETCH_ERRORS,
    REPLICATION_BYTES_IN,
    REPLICATION_BYTES_OUT,
    ISR_SHRINKS,
    ISR_EXPANSIONS
  }

  /** Totals since start-up, and each topic's counts since its first traffic. */
  public record Snapshot(Map<Kind, Long> totals, Map<String, Map<Kind, Long>> topics) {}

  private record TopicCounters(String name, Map<Kind, LongAdder> counters) {}

  private final Map<Kind, LongAdder> totals = createCounters();
  private final Map<Uuid, TopicCounters> topics = new ConcurrentHashMap<>();

  /** Counts an acknowledged batch. */
  public void recordProduce(PartitionReplica replica, int recordCount, int sizeBytes) {
    TopicCounters topic = findTopic(replica);
    addAmount(topic, Kind.PRODUCED_BATCHES, 1);
    addAmount(topic, Kind.PRODUCED_RECORDS, recordCount);
    addAmount(topic, Kind.PRODUCED_BYTES, sizeBytes);
  }

  public void recordProduceError(
      @Nullable PartitionReplica replica, ErrorCode error, int sizeBytes) {
    TopicCounters topic = findTopic(replica);
    addAmount(topic, Kind.PRODUCED_BATCHES, 1);
    addAmount(topic, Kind.PRODUCE_ERRORS, 1);
    // Alerts on stock's count of failures expect it to ignore leader changes and these errors.
    switch (error) {
      case MESSAGE_TOO_LARGE -> addAmount(topic, Kind.OVERSIZED_BYTES, sizeBytes);
      case NOT_LEADER_OR_FOLLOWER,
          UNKNOWN_TOPIC_OR_PARTITION,
          UNKNOWN_TOPIC_ID,
          TOPIC_AUTHORIZATION_FAILED,
          RECORD_LIST_TOO_LARGE,
          CORRUPT_MESSAGE -> {}
      default -> addAmount(topic, Kind.PRODUCE_FAILURES, 1);
    }
  }

  /** Counts one partition of a Fetch response. */
  public void recordFetch(
      @Nullable PartitionReplica replica, boolean isConsumer, ErrorCode error, int sizeBytes) {
    TopicCounters topic = findTopic(replica);
    addAmount(topic, Kind.FETCHED_PARTITIONS, 1);
    if (error == ErrorCode.KAFKA_STORAGE_ERROR) {
      addAmount(topic, Kind.FETCH_ERRORS, 1);
    } else if (isConsumer) {
      addAmount(topic, Kind.CONSUMED_BYTES, sizeBytes);
    } else {
      addAmount(null, Kind.REPLICATION_BYTES_OUT, sizeBytes);
    }
  }

  /** Drops the counters of the topics outside {@code localTopicIds}, and returns the others. */
  public Snapshot takeSnapshot(Set<Uuid> localTopicIds) {
    topics.keySet().retainAll(localTopicIds);
    var countsByTopic = new HashMap<String, Map<Kind, Long>>();
    topics
        .values()
        .forEach(topic -> countsByTopic.put(topic.name(), sumCounters(topic.counters())));
    return new Snapshot(sumCounters(totals), countsByTopic);
  }

  void recordReplication(List<RecordBatch> batches) {
    long sizeBytes = 0;
    for (RecordBatch batch : batches) {
      sizeBytes += batch.sizeBytes();
    }
    addAmount(null, Kind.REPLICATION_BYTES_IN, sizeBytes);
  }

  /** A replica that a reassignment has removed is no shrink. */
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

  private @Nullable TopicCounters findTopic(@Nullable PartitionReplica replica) {
    if (replica == null) {
      return null;
    }
    Uuid topicId = replica.getId().topicId();
    TopicCounters topic = topics.get(topicId);
    return topic != null || topics.size() >= MAX_TOPIC_COUNT
        ? topic
        : topics.computeIfAbsent(
            topicId, _ -> new TopicCounters(replica.getTopic(), createCounters()));
  }

  private void addAmount(@Nullable TopicCounters topic, Kind kind, long amount) {
    Objects.requireNonNull(totals.get(kind)).add(amount);
    if (topic != null) {
      Objects.requireNonNull(topic.counters().get(kind)).add(amount);
    }
  }

  private static Map<Kind, LongAdder> createCounters() {
    var counters = new EnumMap<Kind, LongAdder>(Kind.class);
    for (Kind kind : Kind.values()) {
      counters.put(kind, new LongAdder());
    }
    return counters;
  }

  private static Map<Kind, Long> sumCounters(Map<Kind, LongAdder> counters) {
    var counts = new EnumMap<Kind, Long>(Kind.class);
    counters.forEach((kind, counter) -> counts.put(kind, counter.sum()));
    return counts;
  }
}
