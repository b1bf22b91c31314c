package io.towline.broker.producer;

import io.towline.protocol.Records;
import io.towline.protocol.message.data.DescribeProducersResponse.Producer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Converts a stock leader's description into the state that a Towline leader would send. */
public final class DescribedProducers {
  private DescribedProducers() {}

  /**
   * Encodes the positions, the fences and the deleted open transactions of {@code producers}, as an
   * incomplete state at {@code startOffset}.
   */
  public static Records encodeState(List<Producer> producers, long startOffset, long wallClockMs) {
    var states = new ProducerStates(ProducerSnapshots.createStartStatePool());
    var positions = new ExpiredProducers();
    var transactions = new ArrayList<PartitionTransactions.Open>();
    for (Producer producer :
        producers.stream().sorted(Comparator.comparingLong(Producer::lastTimestamp)).toList()) {
      short epoch = (short) producer.producerEpoch();
      if (producer.lastSequence() >= 0) {
        positions.addDescribed(producer);
      }
      if (producer.coordinatorEpoch() >= 0) {
        // The epochs of a marker remain valid fences even if the leader truncates it.
        var entry = new ProducerEntry(epoch);
        entry.setMarker(producer.coordinatorEpoch(), -1, wallClockMs);
        states.putEntry(producer.producerId(), entry);
      }
      long firstOffset = producer.currentTxnStartOffset();
      if (firstOffset >= 0 && firstOffset < startOffset) {
        transactions.add(new PartitionTransactions.Open(producer.producerId(), epoch, firstOffset));
      }
    }
    states.addExpired(positions.encodeValues());
    states.getTransactions().addOpen(transactions);
    states.setMissing(new MissingBatches(startOffset, wallClockMs));
    return ProducerSnapshots.wrapState(ProducerSnapshots.encodeStartState(states, startOffset));
  }
}
