package io.towline.metadata.log;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes metadata records into data batches. It is reusable, and belongs to one thread. */
public final class MetadataBatchBuilder {
  private final RecordBatchBuilder batch = new RecordBatchBuilder();
  private final WireWriter value = new WireWriter();

  /** Returns one batch that holds {@code records}, which must not be empty. */
  public static ByteBuffer encode(
      List<? extends MetadataRecord> records, MetadataVersion version, long timestampMs) {
    var builder = new MetadataBatchBuilder();
    records.forEach(record -> builder.append(record, version, timestampMs));
    return builder.build();
  }

  /** Appends {@code record} in the record version that {@code version} selects. */
  public void append(MetadataRecord record, MetadataVersion version, long timestampMs) {
    value.reset();
    RecordFraming.write(value, record, version);
    batch.appendValue(timestampMs, value);
  }

  public int recordCount() {
    return batch.recordCount();
  }

  /** Returns the size that the batch has without compression. */
  public int sizeBytes() {
    return batch.sizeBytes();
  }

  /** Returns the batch, with base offset and epoch 0, and empties the builder. */
  public ByteBuffer build() {
    return batch.build(0, 0);
  }

  /** Discards the appended records. */
  public void clear() {
    batch.clear();
  }
}
