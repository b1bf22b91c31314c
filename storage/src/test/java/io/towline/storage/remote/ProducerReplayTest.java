package io.towline.storage.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.stock.StockProducers;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProducerReplayTest {
  /** With 20, stock would end the search of a fetch below that offset before producer 1's entry. */
  @Test
  void givesALaterAbortTheStartOfTheOldestOpenTransactionAsItsLastStableOffset() {
    var replay = new ProducerReplay(List.of(createOpenProducer(2, 20), createOpenProducer(1, 10)));
    replay.addLaterAbort(new OpenTransactions.Transaction(2, (short) 0, 20), 30);
    assertThat(replay.encodeTransactionIndex())
        .isEqualTo(StockProducers.encodeAbort(2, 20, 30, 10));
  }

  private static StockProducers.Producer createOpenProducer(long id, long firstOffset) {
    return new StockProducers.Producer(id, (short) 0, 0, firstOffset, 0, 0, -1, firstOffset);
  }
}
