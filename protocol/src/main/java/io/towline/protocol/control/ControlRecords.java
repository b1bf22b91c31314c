package io.towline.protocol.control;

import io.towline.protocol.Codec;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Encodes and decodes control batches. A record's key is a key version and a type, both int16. */
public final class ControlRecords {
  /** Types 0 and 1 are transaction markers, which the metadata log does not have. */
  private static final int FIRST_TYPE = 2;

  private static final List<Codec<? extends ControlRecord>> CODECS_IN_TYPE_ORDER =
      List.of(
          LeaderChangeMessageCodec.INSTANCE,
          SnapshotHeaderRecordCodec.INSTANCE,
          SnapshotFooterRecordCodec.INSTANCE,
          KRaftVersionRecordCodec.INSTANCE,
          VotersRecordCodec.INSTANCE);

  private ControlRecords() {}

  /** Returns one control batch that holds {@code records}. */
  public static ByteBuffer buildBatch(
      long baseOffset, int leaderEpoch, long timestamp, List<? extends ControlRecord> records) {
    var builder = new RecordBatchBuilder().setControl(true);
    for (ControlRecord record : records) {
      int index = 0;
      while (!CODECS_IN_TYPE_ORDER.get(index).type().isInstance(record)) {
        index++;
      }
      var value = new WireWriter();
      CODECS_IN_TYPE_ORDER.get(index).writeObject(value, record, record.version());
      ByteBuffer key = ByteBuffer.allocate(Integer.BYTES).putInt(0, FIRST_TYPE + index);
      builder.append(timestamp, key, value.toBuffer());
    }
    return builder.build(baseOffset, leaderEpoch);
  }

  /**
   * Returns the records of a control batch, in offset order.
   *
   * @throws MalformedInputException if a record is invalid or has an unknown type
   */
  public static List<ControlRecord> readBatch(RecordBatch batch) {
    var records = new ArrayList<ControlRecord>();
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      records.add(readRecord(cursor));
    }
    return records;
  }

  /** Decodes the current record of a cursor over a control batch. */
  public static ControlRecord readRecord(RecordCursor cursor) {
    ByteBuffer key = cursor.key();
    int type = key == null || key.remaining() < Integer.BYTES ? -1 : key.getShort(Short.BYTES);
    if (type < FIRST_TYPE || type >= FIRST_TYPE + CODECS_IN_TYPE_ORDER.size()) {
      throw new MalformedInputException(
          "Control record at offset=%d has unknown type=%d".formatted(cursor.offset(), type));
    }
    ByteBuffer value = cursor.requireValue();
    short version = new WireReader(value).readShort();
    return CODECS_IN_TYPE_ORDER.get(type - FIRST_TYPE).decode(value, version);
  }
}
