package io.towline.systemtests.differential;

import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.writer.ImageWriterOptions;
import org.apache.kafka.image.writer.RecordListWriter;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Replays batches with stock's own classes. */
final class StockReplay {
  private MetadataImage image = MetadataImage.EMPTY;

  void replay(List<RecordBatch> batches) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
    for (RecordBatch batch : batches) {
      for (RecordCursor cursor = batch.openCursor(); !batch.isControl() && cursor.next(); ) {
        var message =
            MetadataRecordSerde.INSTANCE
                .read(new ByteBufferAccessor(cursor.requireValue()), cursor.valueSize())
                .message();
        // Stock's loader consumes the transaction markers before the image sees them.
        if (!message.getClass().getSimpleName().endsWith("TransactionRecord")) {
          delta.replay(message);
        }
        // A stock delta that removes a mechanism's last user drops the users that it adds to it.
        if (message.getClass().getSimpleName().endsWith("UserScramCredentialRecord")) {
          image = delta.apply(MetadataProvenance.EMPTY);
          delta = new MetadataDelta.Builder().setImage(image).build();
        }
      }
    }
    image = delta.apply(MetadataProvenance.EMPTY);
  }

  /** Returns the records of the snapshot that stock would write now. */
  List<MetadataRecord> listRecords() {
    var writer = new RecordListWriter();
    image.write(writer, new ImageWriterOptions.Builder(image).build());
    return writer.records().stream().map(StockReplay::convert).toList();
  }

  private static MetadataRecord convert(ApiMessageAndVersion record) {
    var cache = new ObjectSerializationCache();
    ByteBuffer value = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(record, cache));
    MetadataRecordSerde.INSTANCE.write(record, cache, new ByteBufferAccessor(value));
    return RecordFraming.read(value.flip());
  }
}
