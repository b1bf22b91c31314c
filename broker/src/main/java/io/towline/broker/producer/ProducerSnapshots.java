package io.towline.broker.producer;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.Records;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The encoding of {@link ProducerStates}: rows of an int64 id and a {@link ProducerEntry}, least
 * recently used first. A row with a negative id has the same layout and carries other values, so a
 * release that does not know it reads it as a producer that never writes.
 */
public final class ProducerSnapshots {
  /** The row of the {@link EvictedProducers}. */
  private static final long EVICTED_ROW_ID = -2;

  /** A row with the first batch's fingerprint and the largest timestamp of the next entry. */
  private static final long TIMESTAMP_ROW_ID = -3;

  /**
   * The first row, so that decoding evicts no producer with an open transaction: the snapshot's end
   * offset, the {@link PartitionTransactions}, and the entries' markers. Release 0.1.0 copies it
   * into snapshots with a later end offset, where it is ignored.
   */
  private static final long TRANSACTIONS_ROW_ID = -4;

  /** A row with the end offset of a {@link SequenceScan} that has not run. */
  private static final long SCAN_ROW_ID = -5;

  /** The row of the {@link ExpiredProducers}. */
  private static final long EXPIRED_ROW_ID = -6;

  /**
   * The last row: a producer id, 0 and the coordinator epoch of each entry that has no marker
   * offset.
   */
  private static final long COORDINATOR_EPOCHS_ROW_ID = -7;

  /**
   * Replaces {@link #TRANSACTIONS_ROW_ID} in a start state. Release 0.2.0 must ignore that, because
   * it would never end a transaction whose marker compaction has removed.
   */
  private static final long START_TRANSACTIONS_ROW_ID = -8;

  /** The row of the {@link MissingBatches}. A state without it counts as complete. */
  private static final long MISSING_ROW_ID = -9;

  /** A row with the {@link ProducerEntry#getChecksums} of the next entry. */
  private static final long CHECKSUMS_ROW_ID = -10;

  /** The row of the {@link EvictedPositions}. */
  private static final long EVICTED_POSITIONS_ROW_ID = -11;

  /** The values of one producer in the row of coordinator epochs. */
  private static final int VALUES_PER_COORDINATOR_EPOCH = 3;

  /** The epoch, the next sequence and the written count. */
  private static final int UNUSED_FIELD_BYTES = Short.BYTES + 2 * Integer.BYTES;

  static final int MAX_START_STATE_BYTES = 32 << 20;

  private ProducerSnapshots() {}

  /**
   * Fills {@code states}, and returns whether {@code bytes} include the transactions at {@code
   * endOffset}.
   */
  public static boolean decode(ByteBuffer bytes, long endOffset, ProducerStates states) {
    LongIterator markers = null;
    long maxTimestamp = Long.MIN_VALUE;
    long fingerprint = BatchFingerprints.UNKNOWN;
    long[] checksums = LongArrays.EMPTY_ARRAY;
    for (var reader = new WireReader(bytes); reader.remaining() > 0; ) {
      long id = reader.readLong();
      if (id >= 0) {
        ProducerEntry entry = ProducerEntry.read(reader, maxTimestamp, fingerprint);
        entry.setChecksums(checksums);
        states.putEntry(id, entry);
        checksums = LongArrays.EMPTY_ARRAY;
        fingerprint = BatchFingerprints.UNKNOWN;
        maxTimestamp = Long.MIN_VALUE;
        continue;
      }
      reader.skipBytes(UNUSED_FIELD_BYTES);
      long updateTimeMs = reader.readLong();
      long[] values = reader.readLongs(true);
      if (id == EVICTED_ROW_ID) {
        states.addEvicted(new EvictedProducers(values[0], values[1], values[2], updateTimeMs));
      } else if (id == TIMESTAMP_ROW_ID) {
        fingerprint = values[0];
        maxTimestamp = values[2];
      } else if (id == EVICTED_POSITIONS_ROW_ID) {
        states.addEvictedPositions(values);
      } else if (id == CHECKSUMS_ROW_ID) {
        checksums = values;
      } else if (id == EXPIRED_ROW_ID) {
        states.addExpired(values);
      } else if (id == COORDINATOR_EPOCHS_ROW_ID) {
        readCoordinatorEpochs(values, states);
      } else if (id == MISSING_ROW_ID) {
        states.setMissing(new MissingBatches(values[0], updateTimeMs));
      } else if (id == SCAN_ROW_ID) {
        states.markIncompleteBelow(values[2]);
      } else if ((id == TRANSACTIONS_ROW_ID || id == START_TRANSACTIONS_ROW_ID)
          && values[0] == endOffset) {
        markers = LongIterators.wrap(values, 1, values.length - 1);
        states.setTransactions(PartitionTransactions.readFrom(markers));
      }
    }
    if (markers != null) {
      readMarkers(markers, states);
    }
    return markers != null;
  }

  /** Encodes the whole state of a log that ends at {@code endOffset}. */
  public static byte[] encode(ProducerStates states, long endOffset) {
    return encode(states, endOffset, TRANSACTIONS_ROW_ID);
  }

  private static byte[] encode(ProducerStates states, long endOffset, long transactionsRowId) {
    var values = LongArrayList.of(endOffset);
    states.getTransactions().writeTo(values);
    var markers = new LongArrayList();
    states.forEachEntry((entry, producerId) -> {
      if (entry.getMarkerOffset() >= 0) {
        markers.add(producerId);
        markers.add(entry.getCoordinatorEpoch());
        markers.add(entry.getMarkerOffset());
      }
    });
    values.add(markers.size() / 3);
    values.addAll(markers);
    var writer = new WireWriter();
    writeRow(writer, transactionsRowId, 0, values.toLongArray());
    SequenceScan scan = states.getSequenceScan();
    if (scan != null) {
      writeRow(writer, SCAN_ROW_ID, 0, 0, 0, scan.getEndOffset());
    }
    return writeProducers(writer, states);
  }

  /**
   * Encodes the state of the records below {@code startOffset}, which is empty if they have no
   * producer.
   */
  public static byte[] encodeStartState(ProducerStates states, long startOffset) {
    return states.getTransactions().listOpen().isEmpty()
        ? encodeProducers(states)
        : encode(states, startOffset, START_TRANSACTIONS_ROW_ID);
  }

  /** Returns {@code state} as the value of one record, or no records for an empty state. */
  public static Records wrapState(byte[] state) {
    return state.length == 0
        ? Records.EMPTY
        : new Records.Memory(
            new RecordBatchBuilder().append(-1, null, ByteBuffer.wrap(state)).build(0, -1));
  }

  /** Decodes the state at {@code offset} from the {@code batches} of {@link #wrapState}. */
  public static ProducerStates unwrapState(
      List<RecordBatch> batches, long offset, MemoryPool pool) {
    var states = new ProducerStates(pool);
    for (RecordBatch batch : batches) {
      RecordCursor cursor = batch.openCursor();
      cursor.next();
      decode(cursor.requireValue(), offset, states);
    }
    return states;
  }

  /** Returns a pool that bounds a state of deleted records that is saved or sent. */
  public static MemoryPool createStartStatePool() {
    return new MemoryPool(MAX_START_STATE_BYTES);
  }

  /** Encodes the state without its transactions. */
  static byte[] encodeProducers(ProducerStates states) {
    return writeProducers(new WireWriter(), states);
  }

  private static void readMarkers(LongIterator values, ProducerStates states) {
    for (long count = values.nextLong(); count > 0; count--) {
      ProducerEntry entry = states.findEntry(values.nextLong());
      int coordinatorEpoch = (int) values.nextLong();
      long markerOffset = values.nextLong();
      if (entry != null) {
        entry.setMarker(coordinatorEpoch, markerOffset, entry.getUpdateTimeMs());
      }
    }
  }

  private static void readCoordinatorEpochs(long[] values, ProducerStates states) {
    for (int index = 0; index < values.length; index += VALUES_PER_COORDINATOR_EPOCH) {
      ProducerEntry entry = states.findEntry(values[index]);
      if (entry != null) {
        entry.setMarker((int) values[index + 2], -1, entry.getUpdateTimeMs());
      }
    }
  }

  private static byte[] writeProducers(WireWriter writer, ProducerStates states) {
    EvictedProducers evicted = states.getEvicted();
    if (!evicted.equals(EvictedProducers.NONE)) {
      writeRow(
          writer,
          EVICTED_ROW_ID,
          evicted.updateTimeMs(),
          evicted.minId(),
          evicted.maxId(),
          evicted.maxTimestamp());
      writeRow(writer, EVICTED_POSITIONS_ROW_ID, 0, states.encodeEvictedPositions());
    }
    MissingBatches missing = states.getMissing();
    if (missing.endOffset() > 0) {
      writeRow(writer, MISSING_ROW_ID, missing.wallClockMs(), missing.endOffset());
    }
    var coordinatorEpochs = new LongArrayList();
    states.forEachEntry((entry, producerId) -> {
      if (entry.getCoordinatorEpoch() >= 0 && entry.getMarkerOffset() < 0) {
        coordinatorEpochs.addAll(LongArrayList.of(producerId, 0, entry.getCoordinatorEpoch()));
      }
      long fingerprint = entry.getFirstBatchFingerprint();
      if (fingerprint != BatchFingerprints.UNKNOWN
          || entry.getMaxTimestamp() > entry.findMaxCachedTimestamp()) {
        writeRow(writer, TIMESTAMP_ROW_ID, 0, fingerprint, 0, entry.getMaxTimestamp());
      }
      if (entry.getChecksums().length > 0) {
        writeRow(writer, CHECKSUMS_ROW_ID, 0, entry.getChecksums());
      }
      writer.writeLong(producerId);
      entry.write(writer);
    });
    if (states.getExpiredBytes() > 0) {
      writeRow(writer, EXPIRED_ROW_ID, 0, states.encodeExpired());
    }
    if (!coordinatorEpochs.isEmpty()) {
      writeRow(writer, COORDINATOR_EPOCHS_ROW_ID, 0, coordinatorEpochs.toLongArray());
    }

    var bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }

  private static void writeRow(WireWriter writer, long id, long updateTimeMs, long... values) {
    writer.writeLong(id);
    writer.writeShort((short) 0);
    writer.writeInt(0);
    writer.writeInt(0);
    writer.writeLong(updateTimeMs);
    writer.writeLongs(values, true);
  }
}
