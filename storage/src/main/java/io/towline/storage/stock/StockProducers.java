package io.towline.storage.stock;

import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.OpenTransactions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Stock's producer snapshot at a log's end, and its transaction indexes. A conversion saves both as
 * the log's state: int64 {@link #TAG}, the int32 size of the snapshot, and the files' bytes.
 */
public final class StockProducers {
  /** Differs from every row id of the state that the broker saves. */
  private static final long TAG = Long.MIN_VALUE;

  private static final int PREFIX_BYTES = Long.BYTES + Integer.BYTES;
  private static final short SNAPSHOT_VERSION = 1;
  private static final int COUNT_INDEX = Short.BYTES + Integer.BYTES;
  private static final int PRODUCERS_INDEX = COUNT_INDEX + Integer.BYTES;
  private static final int PRODUCER_BYTES = 46;

  /** An int16 version, then the producer id, first offset, marker offset and last stable offset. */
  private static final int ABORTED_BYTES = 34;

  /**
   * An entry of the snapshot, in the order of its fields.
   *
   * @param lastSequence of the last batch in {@code epoch}, or -1
   * @param coordinatorEpoch of the latest marker, or -1
   * @param transactionStartOffset the first offset of the open transaction, or -1
   */
  public record Producer(
      long id,
      short epoch,
      int lastSequence,
      long lastOffset,
      int lastOffsetDelta,
      long timestamp,
      int coordinatorEpoch,
      long transactionStartOffset) {}

  private final ByteBuffer snapshot;
  private final ByteBuffer transactionIndex;

  private StockProducers(ByteBuffer state) {
    snapshot = state.slice(PREFIX_BYTES, state.getInt(Long.BYTES));
    transactionIndex = state.position(PREFIX_BYTES + snapshot.limit()).slice();
  }

  /** Returns the state to save, or nothing if one of the files is malformed. */
  static Optional<byte[]> encode(byte[] snapshot, byte[] transactionIndex) {
    ByteBuffer state =
        ByteBuffer.allocate(PREFIX_BYTES + snapshot.length + transactionIndex.length)
            .putLong(TAG)
            .putInt(snapshot.length)
            .put(snapshot)
            .put(transactionIndex);
    var producers = new StockProducers(state);
    return producers.isSnapshotValid() && producers.isTransactionIndexValid()
        ? Optional.of(state.array())
        : Optional.empty();
  }

  /** Returns the content of two of stock's files, or nothing if one is malformed. */
  public static Optional<StockProducers> parseFiles(byte[] snapshot, byte[] transactionIndex) {
    return encode(snapshot, transactionIndex).flatMap(StockProducers::decode);
  }

  /** Returns a {@code .snapshot} file. */
  public static byte[] encodeSnapshot(List<Producer> producers) {
    var bytes = ByteBuffer.allocate(PRODUCERS_INDEX + PRODUCER_BYTES * producers.size());
    bytes.putShort(SNAPSHOT_VERSION).putInt(0).putInt(producers.size());
    for (Producer producer : producers) {
      bytes
          .putLong(producer.id)
          .putShort(producer.epoch)
          .putInt(producer.lastSequence)
          .putLong(producer.lastOffset)
          .putInt(producer.lastOffsetDelta)
          .putLong(producer.timestamp)
          .putInt(producer.coordinatorEpoch)
          .putLong(producer.transactionStartOffset);
    }
    return bytes.putInt(Short.BYTES, computeChecksum(bytes)).array();
  }

  /**
   * Returns an entry of a {@code .txnindex} file. No transaction below {@code lastStableOffset} is
   * open after the marker.
   */
  public static byte[] encodeAbort(
      long producerId, long firstOffset, long markerOffset, long lastStableOffset) {
    return ByteBuffer.allocate(ABORTED_BYTES)
        .putShort((short) 0)
        .putLong(producerId)
        .putLong(firstOffset)
        .putLong(markerOffset)
        .putLong(lastStableOffset)
        .array();
  }

  /** Returns the open transactions of {@code producers}, the oldest first. */
  public static List<OpenTransactions.Transaction> listOpenTransactions(List<Producer> producers) {
    return producers.stream()
        .filter(producer -> producer.transactionStartOffset >= 0)
        .sorted(Comparator.comparingLong(Producer::transactionStartOffset))
        .map(producer ->
            new OpenTransactions.Transaction(
                producer.id, producer.epoch, producer.transactionStartOffset))
        .toList();
  }

  /** Returns nothing unless a conversion has saved {@code state}. */
  public static Optional<StockProducers> decode(byte[] state) {
    var bytes = ByteBuffer.wrap(state);
    return state.length >= PREFIX_BYTES && bytes.getLong(0) == TAG
        ? Optional.of(new StockProducers(bytes))
        : Optional.empty();
  }

  public List<Producer> listProducers() {
    var producers = new ArrayList<Producer>();
    for (var bytes = snapshot.duplicate().position(PRODUCERS_INDEX); bytes.hasRemaining(); ) {
      producers.add(
          new Producer(
              bytes.getLong(),
              bytes.getShort(),
              bytes.getInt(),
              bytes.getLong(),
              bytes.getInt(),
              bytes.getLong(),
              bytes.getInt(),
              bytes.getLong()));
    }
    return producers;
  }

  public void addAbortedRanges(AbortedTransactions target) {
    for (var bytes = transactionIndex.duplicate(); bytes.hasRemaining(); ) {
      AbortedRange range = AbortedRange.read(bytes);
      if (range.firstOffset < range.markerOffset) {
        target.addRange(range.producerId, range.firstOffset, range.markerOffset);
      }
    }
  }

  private boolean isSnapshotValid() {
    if (snapshot.limit() < PRODUCERS_INDEX) {
      return false;
    }
    return snapshot.getShort(0) == SNAPSHOT_VERSION
        && snapshot.getInt(Short.BYTES) == computeChecksum(snapshot)
        && snapshot.limit() - PRODUCERS_INDEX
            == (long) PRODUCER_BYTES * snapshot.getInt(COUNT_INDEX);
  }

  private static int computeChecksum(ByteBuffer snapshot) {
    var checksum = new CRC32C();
    checksum.update(snapshot.duplicate().position(COUNT_INDEX));
    return (int) checksum.getValue();
  }

  private boolean isTransactionIndexValid() {
    ByteBuffer bytes = transactionIndex.duplicate();
    for (long previousMarkerOffset = -1; bytes.remaining() >= ABORTED_BYTES; ) {
      AbortedRange range = AbortedRange.read(bytes);
      if (range.version != 0
          || range.firstOffset < 0
          || range.firstOffset > range.markerOffset
          || range.markerOffset <= previousMarkerOffset) {
        return false;
      }
      previousMarkerOffset = range.markerOffset;
    }
    return !bytes.hasRemaining();
  }

  private record AbortedRange(short version, long producerId, long firstOffset, long markerOffset) {
    static AbortedRange read(ByteBuffer bytes) {
      var range =
          new AbortedRange(bytes.getShort(), bytes.getLong(), bytes.getLong(), bytes.getLong());
      // The last stable offset has no bound: on a follower it can follow any batch of the Fetch.
      bytes.position(bytes.position() + Long.BYTES);
      return range;
    }
  }
}
