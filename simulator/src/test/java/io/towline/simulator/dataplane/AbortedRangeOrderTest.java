package io.towline.simulator.dataplane;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** kafkajs takes at most one entry of a response's aborted transactions for each record. */
class AbortedRangeOrderTest {
  private static final int PRODUCER_COUNT = 4;
  private static final int STEP_COUNT = 90;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);

  AbortedRangeOrderTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesTheCommittedRecordsFromEveryOffset(boolean isCompacted) throws IOException {
    cluster.setTopicConfig("cleanup.policy", "compact");
    NavigableMap<Long, String> committed = writeOverlappingTransactions();
    if (isCompacted) {
      transactions.getLeader().compactLog(Duration.ofHours(1));
    }
    for (long offset = 0; offset <= committed.lastKey(); offset++) {
      List<String> expected = List.copyOf(committed.tailMap(offset).values());
      assertThat(readWithOneRangePerRecord(offset))
          .as("from offset %d", offset)
          .isEqualTo(expected);
      assertThat(transactions.readCommitted(offset)).isEqualTo(expected);
    }
  }

  /** Returns the committed values by offset. Each has its own key. */
  private NavigableMap<Long, String> writeOverlappingTransactions() {
    var random = new Random(1);
    var committed = new TreeMap<Long, String>();
    var pending = new HashMap<Integer, Map<Long, String>>();
    var sequences = new int[PRODUCER_COUNT];
    for (int step = 0; step < STEP_COUNT; step++) {
      int producerId = random.nextInt(PRODUCER_COUNT);
      if (!pending.containsKey(producerId) || random.nextBoolean()) {
        String value = Character.toString('!' + step);
        pending
            .computeIfAbsent(producerId, _ -> new HashMap<>())
            .put(transactions.writeRecord(producerId, 0, sequences[producerId]++, value), value);
      } else if (random.nextInt(3) == 0) {
        transactions.commitTransaction(producerId, 0);
        committed.putAll(pending.remove(producerId));
      } else {
        transactions.abortTransaction(producerId, 0);
        pending.remove(producerId);
      }
    }
    pending.keySet().forEach(producerId -> transactions.abortTransaction(producerId, 0));
    return committed;
  }

  private List<String> readWithOneRangePerRecord(long offset) {
    FetchResponse.Partition response = transactions.fetchCommitted(offset);
    var ranges = new ArrayDeque<>(requireNonNull(response.abortedTransactions()));
    var abortedIds = new HashSet<Long>();
    var values = new ArrayList<String>();
    List<RecordBatch> batches = RecordBatch.split(requireNonNull(response.records()).toBuffer());
    for (RecordBatch batch : batches) {
      if (batch.recordCount() == 0) {
        continue;
      }
      if (!ranges.isEmpty() && ranges.getFirst().firstOffset() <= batch.baseOffset()) {
        abortedIds.add(ranges.removeFirst().producerId());
      }
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (marker != null && !marker.isCommit()) {
        abortedIds.remove(batch.producerId());
      } else if (marker == null && !abortedIds.contains(batch.producerId())) {
        values.addAll(Batches.readValues(batch.toBuffer()));
      }
    }
    if (!batches.isEmpty()) {
      values.addAll(readWithOneRangePerRecord(batches.getLast().endOffset()));
    }
    return values;
  }
}
