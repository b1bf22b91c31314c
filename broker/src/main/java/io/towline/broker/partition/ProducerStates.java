package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The idempotent producers of one partition, as its log implies them. Not thread-safe. */
final class ProducerStates {
  private final Long2ObjectOpenHashMap<ProducerEntry> entries = new Long2ObjectOpenHashMap<>(0);

  /** Rebuilds the state of {@code log} from its latest snapshot and the batches after that. */
  static ProducerStates recover(PartitionLog log, long wallClockMs) throws IOException {
    StateSnapshot snapshot = log.getRecoveredState().orElse(new StateSnapshot(0, new byte[0]));
    ProducerStates states = decode(snapshot.bytes());
    long replayOffset = Math.max(log.getStartOffset(), snapshot.endOffset());
    log.forEachBatch(
        replayOffset,
        batch -> states.add(RecordBatch.wrap(batch), log.getHighWatermark(), wallClockMs));
    return states;
  }

  static ProducerStates decode(byte[] bytes) {
    var states = new ProducerStates();
    for (var reader = new WireReader(ByteBuffer.wrap(bytes)); reader.remaining() > 0; ) {
      states.entries.put(reader.readLong(), ProducerEntry.read(reader));
    }
    return states;
  }

  byte[] encode() {
    var writer = new WireWriter();
    entries
        .long2ObjectEntrySet()
        .fastForEach(entry -> {
          writer.writeLong(entry.getLongKey());
          entry.getValue().write(writer);
        });
    var bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }

  /**
   * Checks the epoch and the sequence of a client's batch.
   *
   * @return the earlier outcome if the batch is a retry, or null if it is to be appended
   * @throws ApiException if the batch is fenced or out of order
   */
  @Nullable AppendResult validateBatch(RecordBatch batch) {
    if (batch.producerId() < 0) {
      return null;
    }
    ProducerEntry entry = entries.get(batch.producerId());
    if (entry == null) {
      return null;
    }
    int expectedSequence;
    if (batch.producerEpoch() < entry.getEpoch()) {
      throw new ApiException(
          ErrorCode.INVALID_PRODUCER_EPOCH,
          "Producer %d has epoch %d, below its latest epoch %d"
              .formatted(batch.producerId(), batch.producerEpoch(), entry.getEpoch()));
    } else if (batch.producerEpoch() > entry.getEpoch()) {
      expectedSequence = 0;
    } else {
      expectedSequence = entry.getNextSequence();
      AppendResult duplicate = entry.findDuplicate(batch);
      if (duplicate != null) {
        return duplicate;
      }
    }
    if (batch.baseSequence() != expectedSequence) {
      throw new ApiException(
          ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "Producer %d sent sequence %d, expected %d"
              .formatted(batch.producerId(), batch.baseSequence(), expectedSequence));
    }
    return null;
  }

  /** Whether {@code batch} continues the sequence of a producer that has no entry. */
  boolean lacksPredecessor(RecordBatch batch) {
    return batch.producerId() >= 0
        && batch.baseSequence() != 0
        && !entries.containsKey(batch.producerId());
  }

  /** Records a batch that has its offset. */
  void add(RecordBatch batch, long highWatermark, long wallClockMs) {
    if (batch.producerId() < 0 || batch.isControl()) {
      return;
    }
    ProducerEntry entry = entries.get(batch.producerId());
    if (entry == null || entry.getEpoch() != batch.producerEpoch()) {
      entry = new ProducerEntry(batch.producerEpoch());
      entries.put(batch.producerId(), entry);
    }
    entry.add(batch, highWatermark, wallClockMs);
  }

  void truncate(long endOffset) {
    entries.values().removeIf(entry -> !entry.truncate(endOffset));
  }

  /** Forgets the producers whose last write was before {@code wallClockMs}. */
  void expireBefore(long wallClockMs) {
    if (entries.values().removeIf(entry -> entry.getUpdateTimeMs() < wallClockMs)) {
      entries.trim();
    }
  }

  Map<Long, SequenceRun> getSequenceRuns() {
    return entries.long2ObjectEntrySet().stream()
        .collect(
            Collectors.toMap(
                Long2ObjectMap.Entry::getLongKey, entry -> entry.getValue().getSequenceRun()));
  }

  List<DescribeProducersResponse.Producer> describe() {
    return entries.long2ObjectEntrySet().stream()
        .map(entry ->
            new DescribeProducersResponse.Producer(
                entry.getLongKey(),
                entry.getValue().getEpoch(),
                entry.getValue().getNextSequence() - 1,
                entry.getValue().getLastTimestamp(),
                /* coordinatorEpoch= */ -1,
                /* currentTxnStartOffset= */ -1))
        .toList();
  }
}
