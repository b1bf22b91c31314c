package io.towline.controller.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.record.RecordBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchEncoderTest {
  /** Stock halts on a metadata batch whose records have different timestamps. */
  @Test
  void givesAllRecordsOfABatchOneTimestamp() {
    var encoder = new BatchEncoder();
    encoder.stageRecords(List.of(new NoOpRecord(), new NoOpRecord()), MetadataVersion.LATEST);
    encoder.addStagedRecord(0, 1000);
    encoder.addStagedRecord(1, 1020);

    RecordBatch batch = RecordBatch.wrap(encoder.finishBatch(/* shouldCompress= */ false));

    assertThat(batch.recordCount()).isEqualTo(2);
    assertThat(batch.maxTimestamp()).isEqualTo(1000);
  }
}
