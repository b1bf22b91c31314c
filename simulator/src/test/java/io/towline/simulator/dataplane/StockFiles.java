package io.towline.simulator.dataplane;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.broker.producer.DeletedProducers;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.stock.StockDirectory;
import io.towline.storage.store.LogStore;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files that stock's clean shutdown leaves for a log. {@code StockIndexTest} converts those of
 * real stock brokers.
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
  private final Map<Path, byte[]> contents = new TreeMap<>();
  private long baseOffset;
  private int position;
  private int indexedPosition;
  private long maxTimestamp = -1;
  private int maxTimestampOffset;
  private long indexedTimestamp = -1;
  private long endOffset;

  private StockFiles(PartitionLog log, long minProducerOffset) throws IOException {
    for (Segment segment : log.getSegments().copySegments()) {
      baseOffset = segment.getBaseOffset();
      var batches = new BatchCursor(log, baseOffset, segment.getEndOffset());
      for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
        addBatch(RecordBatch.wrap(bytes));
        if (RecordBatch.wrap(bytes).endOffset() <= minProducerOffset) {
          producers.clear();
        }
      }
      closeSegment();
    }
  }

  static Path getPath(Path directory, long offset, String suffix) {
    return directory.resolve("%020d%s".formatted(offset, suffix));
  }

  /** Stops {@code broker}, and leaves its only log as a stock broker's clean shutdown does. */
  static void stopAsStock(ScriptedBroker broker) throws IOException {
    stopAsStock(broker, 0);
  }

  /** Like {@link #stopAsStock}, but stock has rebuilt its producers from the start offset on. */
  static void stopAsRolledBackStock(ScriptedBroker broker) throws IOException {
    stopAsStock(broker, broker.getReplica(0).getLog().getStartOffset());
  }

  private static void stopAsStock(ScriptedBroker broker, long minProducerOffset)
      throws IOException {
    PartitionLog log = broker.getReplica(0).getLog();
    var files = new StockFiles(log, minProducerOffset);
    LogStore store = broker.getReplica(0).getStore();
    store.close(1);
    DirectoryHandover.releaseDirectory(broker.disk, store.getDirectory(), store.getLogs());
    files.writeFiles(broker.disk, log.getDirectory());
    broker.losePower();
  }

  /** Like {@link #stopAsStock}, but for a crash before stock's first recovery point. */
  static void crashAsStock(ScriptedBroker broker) throws IOException {
    stopAsStock(broker);
    broker.disk.delete(broker.paths.getFirst().resolve(".kafka_cleanshutdown"));
  }

  static List<String> findGaps(ScriptedBroker broker, boolean isCompacted) throws IOException {
    return new StockDirectory(broker.disk, broker.paths.getFirst())
        .findUnexplainedGaps(_ -> isCompacted, _ -> false, 1);
  }

  static void convertDirectory(ScriptedBroker broker) throws IOException {
    var location = new WitnessLocation.OtherDevice(broker.paths.getFirst(), Path.of("/witness"));
    DirectoryHandover.acquireDirectory(
        broker.disk,
        location,
        broker.getDirectoryId(0),
        List.of(location.dataDirectory()),
        1,
        () -> new DeletedProducers(broker.getScheduler().getWallClockMs()));
  }

  private void writeFiles(Disk disk, Path directory) throws IOException {
    for (var file : contents.entrySet()) {
      disk.replace(directory.resolve(file.getKey()), file.getValue());
    }
    var text = new StringBuilder("0\n" + epochs.size() + "\n");
    epochs.forEach((epoch, offset) -> text.append(epoch + " " + offset + "\n"));
    disk.replace(directory.resolve("leader-epoch-checkpoint"), text.toString().getBytes(UTF_8));
    disk.replace(directory.resolveSibling("recovery-point-offset-checkpoint"), new byte[0]);
    disk.replace(directory.resolveSibling(".kafka_cleanshutdown"), new byte[0]);
  }

  private void closeSegment() {
    indexTimestamp();
    addFile(baseOffset, ".index", toArray(offsetIndex));
    addFile(baseOffset, ".timeindex", toArray(timeIndex));
    if (transactionIndex.sizeBytes() > 0) {
      addFile(baseOffset, ".txnindex", toArray(transactionIndex));
    }
    addFile(endOffset, ".snapshot", encodeSnapshot());
    List.of(offsetIndex, timeIndex, transactionIndex).forEach(WireWriter::reset);
    position = 0;
    indexedPosition = 0;
    maxTimestamp = -1;
    indexedTimestamp = -1;
  }

  private void addFile(long offset, String suffix, byte[] content) {
    contents.put(getPath(Path.of(""), offset, suffix), content);
  }

  private void addBatch(RecordBatch batch) {
    epochs.putIfAbsent(batch.leaderEpoch(), batch.baseOffset());
    if (batch.maxTimestamp() > maxTimestamp) {
      maxTimestamp = batch.maxTimestamp();
      maxTimestampOffset = (int) (batch.lastOffset() - baseOffset);
    }
    if (position - indexedPosition > INDEX_INTERVAL_BYTES) {
      indexedPosition = position;
      offsetIndex.writeInt((int) (batch.lastOffset() - baseOffset));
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
