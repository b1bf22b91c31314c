package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files that stock's clean shutdown leaves for a log of one segment. {@code StockIndexTest}
 * converts those of real stock brokers.
 */
final class StockFiles {
  private static final int INDEX_INTERVAL_BYTES = 4096;

  private static final class Producer {
    short epoch;
    @Nullable RecordBatch lastBatch;
    int coordinatorEpoch = -1;
    long transactionStartOffset = -1;
  }

  private final WireWriter offsetIndex = new WireWriter();
  private final WireWriter timeIndex = new WireWriter();
  private final WireWriter transactionIndex = new WireWriter();
  private final Map<Long, Producer> producers = new TreeMap<>();
  private final Map<Integer, Long> epochs = new TreeMap<>();
  private int position;
  private int indexedPosition;
  private long maxTimestamp = -1;
  private int maxTimestampOffset;
  private long indexedTimestamp = -1;
  private long endOffset;

  StockFiles(PartitionLog log) throws IOException {
    log.forEachBatch(0, bytes -> addBatch(RecordBatch.wrap(bytes)));
  }

  static Path getPath(Path directory, long offset, String suffix) {
    return directory.resolve("%020d%s".formatted(offset, suffix));
  }

  void writeFiles(Disk disk, Path directory) throws IOException {
    indexTimestamp();
    disk.replace(getPath(directory, 0, ".index"), toArray(offsetIndex));
    disk.replace(getPath(directory, 0, ".timeindex"), toArray(timeIndex));
    disk.replace(getPath(directory, 0, ".txnindex"), toArray(transactionIndex));
    disk.replace(getPath(directory, endOffset, ".snapshot"), encodeSnapshot());
    var text = new StringBuilder("0\n" + epochs.size() + "\n");
    epochs.forEach((epoch, offset) -> text.append(epoch + " " + offset + "\n"));
    disk.replace(directory.resolve("leader-epoch-checkpoint"), text.toString().getBytes(UTF_8));
    disk.replace(directory.resolveSibling("recovery-point-offset-checkpoint"), new byte[0]);
    disk.replace(directory.resolveSibling(".kafka_cleanshutdown"), new byte[0]);
  }

  private void addBatch(RecordBatch batch) {
    epochs.putIfAbsent(batch.leaderEpoch(), batch.baseOffset());
    if (batch.maxTimestamp() > maxTimestamp) {
      maxTimestamp = batch.maxTimestamp();
      maxTimestampOffset = (int) batch.lastOffset();
    }
    if (position - indexedPosition > INDEX_INTERVAL_BYTES) {
      indexedPosition = position;
      offsetIndex.writeInt((int) batch.lastOffset());
      offsetIndex.writeInt(position);
      indexTimestamp();
    }
    position += batch.toBuffer().remaining();
    endOffset = batch.endOffset();
    if (batch.producerId() >= 0) {
      updateProducer(producers.computeIfAbsent(batch.producerId(), _ -> new Producer()), batch);
    }
  }

  private void indexTimestamp() {
    if (maxTimestamp > indexedTimestamp) {
      indexedTimestamp = maxTimestamp;
      timeIndex.writeLong(maxTimestamp);
      timeIndex.writeInt(maxTimestampOffset);
    }
  }

  private void updateProducer(Producer producer, RecordBatch batch) {
    if (producer.epoch != batch.producerEpoch()) {
      producer.epoch = batch.producerEpoch();
      producer.lastBatch = null;
    }
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (marker == null) {
      producer.lastBatch = batch;
      if (batch.isTransactional() && producer.transactionStartOffset < 0) {
        producer.transactionStartOffset = batch.baseOffset();
      }
      return;
    }
    if (!marker.isCommit() && producer.transactionStartOffset >= 0) {
      transactionIndex.writeShort((short) 0);
      transactionIndex.writeLong(batch.producerId());
      transactionIndex.writeLong(producer.transactionStartOffset);
      transactionIndex.writeLong(batch.baseOffset());
      transactionIndex.writeLong(0);
    }
    producer.coordinatorEpoch = marker.coordinatorEpoch();
    producer.transactionStartOffset = -1;
  }

  private byte[] encodeSnapshot() {
    var writer = new WireWriter();
    writer.writeInt(producers.size());
    producers.forEach((id, producer) -> {
      RecordBatch batch = producer.lastBatch;
      writer.writeLong(id);
      writer.writeShort(producer.epoch);
      writer.writeInt(batch == null ? -1 : batch.lastSequence());
      writer.writeLong(batch == null ? -1 : batch.lastOffset());
      writer.writeInt(batch == null ? 0 : batch.lastOffsetDelta());
      writer.writeLong(batch == null ? Batches.TIMESTAMP : batch.maxTimestamp());
      writer.writeInt(producer.coordinatorEpoch);
      writer.writeLong(producer.transactionStartOffset);
    });
    byte[] body = toArray(writer);
    var checksum = new CRC32C();
    checksum.update(body);
    return ByteBuffer.allocate(Short.BYTES + Integer.BYTES + body.length)
        .putShort((short) 1)
        .putInt((int) checksum.getValue())
        .put(body)
        .array();
  }

  private static byte[] toArray(WireWriter writer) {
    var bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }
}
