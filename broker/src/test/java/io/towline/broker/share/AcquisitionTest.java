package io.towline.broker.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcquisitionTest {
  private static final int BATCH_RECORD_COUNT = 10;
  private static final List<ReadAheadBuffer.Entry> ENTRIES =
      List.of(createEntry(0), createEntry(10), createEntry(20));

  private final Acquisition acquisition =
      new Acquisition("member", 0, 100, 1 << 20, /* splitsBatches= */ true);

  /** T-361: the rest of the batch at the former limit was archived as a gap. */
  @Test
  void archivesNoRecordIfTheLockLimitRisesBetweenTwoSteps() {
    var records =
        new InFlightRecords(() -> createPolicy(acquisition.hasRecords() ? 100 : 4), 0, List.of());

    SharePartition.Delivery delivery = acquisition.acquireBatches(records, ENTRIES, 0, 30);

    assertThat(delivery.acquired()).containsExactly(new AcquiredRecords(0, 3, (short) 1));
    assertThat(records.takeChanges()).isEmpty();
  }

  /** T-362: batches that were read up to the high watermark were delivered as committed. */
  @Test
  void deliversNoLoadedBatchAboveTheReadableOffsets() {
    var records = new InFlightRecords(() -> createPolicy(100), 0, List.of());

    SharePartition.Delivery delivery = acquisition.acquireBatches(records, ENTRIES, 0, 20);

    assertThat(delivery.acquired()).containsExactly(new AcquiredRecords(0, 19, (short) 1));
    assertThat(records.findAvailableOffset()).isEqualTo(20);
  }

  private static ReadAheadBuffer.Entry createEntry(long baseOffset) {
    var builder = new RecordBatchBuilder();
    for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
      builder.append(0, null, null);
    }
    return new ReadAheadBuffer.Entry(
        RecordBatch.wrap(builder.build(baseOffset, 0)), /* isDeliverable= */ true);
  }

  private static SharePolicy createPolicy(int maxLockCount) {
    return new SharePolicy(1_000, 5, maxLockCount, true, true, "earliest", "", false);
  }
}
