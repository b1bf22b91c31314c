package io.towline.testkit.check;

import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.BatchReply;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.Event.StockRefusal;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Tells which offsets a stock broker assigned. Consumers see each record's leader epoch, and a
 * leader names its epoch when it lists an end offset.
 */
final class RecordOrigins {
  private record PartitionEpoch(String partition, int leaderEpoch) {}

  private final boolean areAllBrokersStock;
  private final Set<PartitionEpoch> stockEpochs = new HashSet<>();
  private final Map<String, NavigableMap<Long, Integer>> epochsByPartition = new HashMap<>();
  private final Map<String, List<StockRefusal>> refusalsByPartition;

  /** These keep their epoch after a refusal, so none explains a duplicate. */
  private final Set<Long> retryingProducerIds = new HashSet<>();

  RecordOrigins(History history) {
    refusalsByPartition = history.groupEvents(StockRefusal.class, StockRefusal::partition);
    for (BatchReply reply : history.selectEvents(BatchReply.class)) {
      retryingProducerIds.add((long) reply.producerId());
    }
    Setup setup = history.getSetup();
    areAllBrokersStock = setup.hasOnlyStockBrokers();
    for (EndOffset reply : history.selectEvents(EndOffset.class)) {
      if (setup.stockBrokerIds().contains(reply.brokerId())) {
        stockEpochs.add(new PartitionEpoch(reply.partition(), reply.leaderEpoch()));
      }
    }
    for (Consumed record : history.selectEvents(Consumed.class)) {
      getOrCreateEpochsByOffset(record.partition()).put(record.offset(), record.leaderEpoch());
    }
  }

  /** Returns false unless the history proves that a stock leader appended {@code offset}. */
  boolean isAppendedByStock(String partition, long offset) {
    // The epoch of a record that no consumer has read is between those of its neighbors.
    Map.Entry<Long, Integer> previous = getOrCreateEpochsByOffset(partition).floorEntry(offset);
    Map.Entry<Long, Integer> next = getOrCreateEpochsByOffset(partition).ceilingEntry(offset);
    return areAllBrokersStock
        || (previous != null
            && next != null
            && previous.getValue() <= next.getValue()
            && IntStream.rangeClosed(previous.getValue(), next.getValue())
                .allMatch(epoch -> stockEpochs.contains(new PartitionEpoch(partition, epoch))));
  }

  /**
   * Returns whether a stock leader that held {@code record} at {@code offset} refused a sequence
   * while that record was unanswered. The producer then resends it in a new epoch, to any leader.
   */
  boolean isResentBecauseOfStock(Produced record, long offset) {
    if (retryingProducerIds.contains((long) record.producerId())) {
      return false;
    }
    return refusalsByPartition.getOrDefault(record.partition(), List.of()).stream()
        .filter(refusal -> !retryingProducerIds.contains(refusal.producerId()))
        .anyMatch(refusal ->
            offset < refusal.endOffset()
                && record.startMicros() < refusal.timeMicros()
                && refusal.timeMicros() < record.endMicros());
  }

  /**
   * Returns whether a stock broker acknowledged {@code record} after its retention had ended. The
   * history does not name that broker, so it proves this only if all are stock.
   */
  boolean isConfirmedByStockAfterRetention(Produced record) {
    return areAllBrokersStock
        && DataTopic.forPartition(record.partition()).hasRetention()
        && CleanupCheck.isOlderThan(record, DataTopic.RETENTION, record.endMicros());
  }

  private NavigableMap<Long, Integer> getOrCreateEpochsByOffset(String partition) {
    return epochsByPartition.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
