package io.towline.broker.replication.stock;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.storage.EpochCache;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochStartSearchTest {
  /** A forced recovery of the quorum raises every leader epoch to about this value. */
  private static final int EPOCH = 32_000_000;

  @ParameterizedTest
  @ValueSource(longs = {7, 10})
  void endsBelowTheFirstEpochThatStockKnows(long epochStartOffset) {
    var batch = RecordBatch.wrap(new RecordBatchBuilder().append(5, null, null).build(10, EPOCH));
    var search = new EpochStartSearch(new FetchRequestBuilder.Partition().build(), List.of(batch));

    for (int count = 0; count < 2 && !search.isComplete(); count++) {
      search.applyEpochEnd(new EpochCache.EpochEnd(search.getRequestedEpoch(), epochStartOffset));
    }

    assertThat(search.isComplete()).isTrue();
    assertThat(search.getBatches()).allMatch(added -> added.leaderEpoch() == EPOCH);
    assertThat(search.getBatches().getFirst().baseOffset()).isEqualTo(epochStartOffset);
  }
}
