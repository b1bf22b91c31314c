package io.towline.broker.share;

import io.towline.broker.fetch.AbortedRanges;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.RemoteLogs;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.Records;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.VerifiedRead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches that a share partition delivers next. One read serves many members, each of which
 * takes only a few batches. The {@link ReadAheadPool} has reserved for a read before it starts.
 */
final class ReadAheadBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAheadBuffer.class);
  private static final int MAX_READ_BYTES = 512 << 10;
  private static final int MIN_READ_BYTES = 16 << 10;
  private static final int EVICTION_DIVISOR = 8;
  private static final long RETRY_DELAY_MS = 500;

  /** The heap use of an {@link Entry} without the bytes of its batch. */
  private static final int ENTRY_BYTES = 112;

  /** The result of {@link #loadBatches}. */
  enum State {
    LOADED,
    READING,
    /** The pool has no memory for a read now. */
    REFUSED
  }

  /**
   * One batch of the log.
   *
   * @param isDeliverable false for a marker, an empty batch, and an aborted one that is not read
   */
  record Entry(RecordBatch batch, boolean isDeliverable) {}

  /** The batches from {@code firstOffset} on. An offset that none of them covers has no record. */
  private record Chunk(
      long firstOffset, boolean readsCommitted, List<Entry> entries, long sizeBytes) {}

  private static final Chunk EMPTY = new Chunk(0, false, List.of(), 0);

  /** Ends a read whose first batch is larger than its reservation. */
  private static final class OversizedBatchException extends RuntimeException {
    private final int sizeBytes;

    OversizedBatchException(int sizeBytes) {
      super(null, null, false, false);
      this.sizeBytes = sizeBytes;
    }
  }

  /** The parameters of one read. One thread at a time uses it. */
  private static final class Read {
    final long offset;
    final ReadBounds bounds;
    final boolean readsCommitted;
    final int maxBytes;
    final int reservedBytes;
    int allocatedBytes;

    Read(long offset, ReadBounds bounds, boolean readsCommitted, int maxBytes, int reservedBytes) {
      this.offset = offset;
      this.bounds = bounds;
      this.readsCommitted = readsCommitted;
      this.maxBytes = maxBytes;
      this.reservedBytes = reservedBytes;
    }

    ByteBuffer allocateBuffer(int capacity) {
      if (capacity > reservedBytes) {
        throw new OversizedBatchException(capacity);
      }
      allocatedBytes = capacity;
      return ByteBuffer.allocate(capacity);
    }

    Chunk createChunk(Records records, @Nullable AbortedTransactions aborted) {
      List<Entry> entries = listEntries(records, aborted);
      long sizeBytes =
          Math.max(allocatedBytes, records.sizeBytes()) + (long) ENTRY_BYTES * entries.size();
      return new Chunk(offset, readsCommitted, entries, sizeBytes);
    }
  }

  private final ShareContext context;
  private final PartitionReplica replica;
  private final Runnable readListener;
  private final ReadAheadPool.Reservation reservation;
  private Chunk chunk = EMPTY;

  /**
   * The size of the next read. It shrinks at an eviction, and doubles once a whole read is
   * delivered, so that the reads of all partitions with a backlog fit in the pool.
   */
  private int readBytes = MAX_READ_BYTES;

  /** The size of the latest read's first batch if that exceeded the read's size, or 0. */
  private int oversizedBytes;

  /** When the first read after the last successful one began, or 0. */
  private long readSequence;

  private boolean isReading;
  private boolean isClosed;

  /** {@code readListener} runs after each read from the disk. */
  ReadAheadBuffer(ShareContext context, PartitionReplica replica, Runnable readListener) {
    this.context = context;
    this.replica = replica;
    this.readListener = readListener;
    reservation = context.readAheadPool.createReservation(this::evictChunk);
  }

  ReadAheadPool.Reservation getReservation() {
    return reservation;
  }

  /** Loads the batches from {@code offset} on, or starts to. The caller has pinned them. */
  State loadBatches(long offset, ReadBounds bounds, boolean readsCommitted) {
    if (isReading) {
      return State.READING;
    }
    if (offset >= chunk.firstOffset
        && offset < getEndOffset()
        && chunk.readsCommitted == readsCommitted) {
      return State.LOADED;
    }
    dropChunk();
    var read =
        new Read(offset, bounds, readsCommitted, readBytes, Math.max(readBytes, oversizedBytes));
    boolean isRemote = offset < replica.getLog().getStartOffset();
    Chunk cached = isRemote ? null : readChunk(read, /* mayBlock= */ false);
    if (cached != null) {
      if (!reservation.tryReserve(cached.sizeBytes)) {
        return State.REFUSED;
      }
      chunk = cached;
      readSequence = 0;
      return State.LOADED;
    }
    if (!reservation.tryStartRead(read.reservedBytes)) {
      return State.REFUSED;
    }
    isReading = true;
    readSequence = readSequence == 0 ? context.takeSequence() : readSequence;
    Futures.handleResult(
        isRemote
            ? startRemoteRead(read)
            : CompletableFuture.supplyAsync(
                () -> readChunk(read, /* mayBlock= */ true),
                context.diskExecutor.getExecutor(replica.getStore())),
        (loaded, failure) -> context.scheduler.execute(() -> completeRead(read, loaded, failure)));
    return State.READING;
  }

  /** Returns the loaded batches from the first that ends above {@code offset}. */
  List<Entry> listBatches(long offset) {
    List<Entry> entries = chunk.entries;
    int lowIndex = 0;
    for (int highIndex = entries.size(); lowIndex < highIndex; ) {
      int index = (lowIndex + highIndex) >>> 1;
      if (entries.get(index).batch.endOffset() <= offset) {
        lowIndex = index + 1;
      } else {
        highIndex = index;
      }
    }
    return entries.subList(lowIndex, entries.size());
  }

  /** Returns whether its reads have been running or failing since before {@code sequence}. */
  boolean isReadingSince(long sequence) {
    return isReading && readSequence < sequence;
  }

  /** Returns the offset after the loaded batches, or 0. */
  long getEndOffset() {
    return chunk.entries.isEmpty() ? 0 : chunk.entries.getLast().batch.endOffset();
  }

  /** Frees the batches if all are below {@code offset}. */
  void releaseBefore(long offset) {
    if (!chunk.entries.isEmpty() && offset >= getEndOffset()) {
      readBytes = Math.min(MAX_READ_BYTES, 2 * readBytes);
      dropChunk();
    }
  }

  void close() {
    isClosed = true;
    dropChunk();
  }

  private CompletableFuture<Chunk> startRemoteRead(Read read) {
    RemoteLogs remoteLogs = context.replicas.getBroker().findRemoteLogs();
    if (remoteLogs == null || remoteLogs.getFetchThrottle().getDelayMs() > 0) {
      return CompletableFuture.completedFuture(EMPTY);
    }
    return remoteLogs
        .loadRange(
            replica.getLog(),
            read.offset,
            read.bounds.maxOffset(),
            read.maxBytes,
            read.readsCommitted)
        .thenApplyAsync(
            range -> {
              try {
                var records =
                    new Records.Memory(
                        range.copyBatches(read.maxBytes, true, read::allocateBuffer));
                remoteLogs.getFetchThrottle().recordBytes(records.sizeBytes());
                return read.createChunk(records, read.readsCommitted ? range.getAborted() : null);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            context.diskExecutor);
  }

  private static List<Entry> listEntries(Records records, @Nullable AbortedTransactions aborted) {
    var entries = new ArrayList<Entry>();
    for (ByteBuffer bytes : Batches.listBuffers(records)) {
      for (RecordBatch batch : RecordBatch.split(bytes)) {
        boolean isAborted =
            aborted != null && aborted.findFirstOffset(batch) != AbortedTransactions.NOT_ABORTED;
        entries.add(new Entry(batch, !batch.isControl() && batch.recordCount() > 0 && !isAborted));
      }
    }
    return entries;
  }

  /** A read without batches is repeated after a delay, during which it holds no memory. */
  private void completeRead(Read read, @Nullable Chunk loaded, @Nullable Throwable failure) {
    chunk = loaded == null || loaded.entries.isEmpty() || isClosed ? EMPTY : loaded;
    boolean hasBatches = !chunk.entries.isEmpty();
    reservation.completeRead(chunk.sizeBytes);
    Throwable cause = failure == null ? null : Futures.unwrapFailure(failure);
    if (cause instanceof OversizedBatchException oversized) {
      oversizedBytes = oversized.sizeBytes;
      endRead();
    } else if (hasBatches) {
      oversizedBytes = read.allocatedBytes > read.maxBytes ? read.allocatedBytes : 0;
      readSequence = 0;
      endRead();
    } else {
      if (cause != null) {
        logFailure(read, cause);
      }
      context.scheduler.schedule(this::endRead, RETRY_DELAY_MS);
    }
  }

  private void endRead() {
    isReading = false;
    if (!isClosed) {
      readListener.run();
    }
  }

  private void evictChunk() {
    readBytes = Math.max(MIN_READ_BYTES, readBytes / EVICTION_DIVISOR);
    dropChunk();
  }

  private void dropChunk() {
    chunk = EMPTY;
    reservation.release();
  }

  private void logFailure(Read read, Throwable failure) {
    LOG.error(
        "Cannot read {} at offset {} for a share group: {}",
        replica,
        read.offset,
        failure.toString());
  }

  /** Returns null if the read must be repeated. Any thread may call it. */
  private @Nullable Chunk readChunk(Read read, boolean mayBlock) {
    PartitionLog log = replica.getLog();
    long maxOffset = read.bounds.maxOffset();
    try {
      AbortedTransactions aborted =
          read.readsCommitted ? log.getStateProvider().getTransactionOutcomes().aborted() : null;
      long importCount = log.getSegments().getImportedCompactionCount();
      Records records = log.readCached(read.offset, maxOffset, read.maxBytes, true);
      if (records == null && mayBlock) {
        try (var verified =
            VerifiedRead.open(
                log,
                read.offset,
                maxOffset,
                read.maxBytes,
                /* minOneBatch= */ true,
                /* usesPageCache= */ true,
                read::allocateBuffer)) {
          records = new Records.Memory(verified.getBatches());
        }
      }
      if (records == null
          || records.sizeBytes() == 0
          || (aborted != null && !AbortedRanges.verifyOutcomes(log, aborted, records, mayBlock))) {
        return null;
      }
      Chunk loaded = read.createChunk(records, aborted);
      replica.getReads().confirmRead(log, read.bounds.leaderEpoch());
      return aborted == null
              || (aborted.equals(log.getStateProvider().getTransactionOutcomes().aborted())
                  && importCount == log.getSegments().getImportedCompactionCount())
          ? loaded
          : null;
    } catch (ApiException _) {
      return null;
    } catch (IOException e) {
      logFailure(read, e);
      return null;
    }
  }
}
