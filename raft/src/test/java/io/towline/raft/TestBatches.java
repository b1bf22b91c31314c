package io.towline.raft;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Builds and reads batches whose records are short texts. */
public final class TestBatches {
  private TestBatches() {}

  public static ByteBuffer buildBatch(long baseOffset, int epoch, String... values) {
    var builder = new RecordBatchBuilder();
    for (String value : values) {
      builder.append(0, null, StandardCharsets.UTF_8.encode(value));
    }
    return builder.build(baseOffset, epoch);
  }

  /** Returns the values of the data records in {@code batches}. */
  public static List<String> readValues(ByteBuffer batches) {
    var values = new ArrayList<String>();
    for (RecordBatch batch : RecordBatch.split(batches)) {
      batch.ensureValid();
      for (RecordCursor cursor = batch.openCursor(); !batch.isControl() && cursor.next(); ) {
        values.add(StandardCharsets.UTF_8.decode(cursor.requireValue()).toString());
      }
    }
    return values;
  }
}
