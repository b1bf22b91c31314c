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
 * takes only a few batches.
 */
final class ReadAheadBuffer {
  private static final Logger LOG = LoggerFactory.getLogger(ReadAheadBuffer.class);
  private static final int READ_BYTES = 512 << 10;
  private static final long RETRY_DELAY_MS = 500;

  /**
   * One batch of the log.
   *
   * @param isDeliverable false for a marker, an empty batch, and an aborted one that is not read
   */
  record Entry(RecordBatch batch, boolean isDeliverable) {}

  /** The batches from {@code firstOffset} on. An offset that none of them covers has no record. */
  private record Chunk(
      long firstOffset, boolean readsCommitted, List<Entry> entries, int sizeBytes) {}

  private static final Chunk EMPTY = new Chunk(0, false, List.of(), 0);

  private final ShareContext context;
  private final PartitionReplica replica;
  private final Runnable readListener;
  private Chunk chunk = EMPTY;
  private boolean isReading;
  private boolean isClosed;

  /** {@code readListener} runs after each read from the disk. */
  ReadAheadBuffer(ShareContext context, PartitionReplica replica, Runnable readListener) {
    this.context = context;
    this.replica = replica;
    this.readListener = readListener;
  }

  /**
   * Returns whether it has the batches from {@code offset} on, and otherwise starts to read them.
   */
  boolean loadBatches(long offset, ReadBounds bounds, boolean readsCommitted) {
    if (!isReading
        && (offset < chunk.firstOffset
            || offset >= getEndOffset()
            || chunk.readsCommitted != readsCommitted)) {
      setChunk(EMPTY);
      // Reading ahead leaves most of the memory to the groups.
      int maxBytes =
          context.pool.getUsedBytes() < context.pool.getLimitBytes() / 4 ? READ_BYTES : 1;
      if (offset < replica.getLog().getStartOffset()) {
        startRemoteRead(offset, bounds, readsCommitted, maxBytes);
        return false;
      }
      Chunk cached = readChunk(offset, bounds, readsCommitted, maxBytes, /* mayBlock= */ false);
      if (cached != null) {
        setChunk(cached);
      } else {
        isReading = true;
        context.diskExecutor.execute(() ->
            submitRead(readChunk(offset, bounds, readsCommitted, maxBytes, /* mayBlock= */ true)));
      }
    }
    return !isReading;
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

  boolean isReading() {
    return isReading;
  }

  /** Frees the batches if all are below {@code offset}. */
  void releaseBefore(long offset) {
    if (offset >= getEndOffset()) {
      setChunk(EMPTY);
    }
  }

  void close() {
    isClosed = true;
    setChunk(EMPTY);
  }

  private long getEndOffset() {
    return chunk.entries.isEmpty() ? 0 : chunk.entries.getLast().batch.endOffset();
  }

  private void startRemoteRead(
      long offset, ReadBounds bounds, boolean readsCommitted, int maxBytes) {
    isReading = true;
    RemoteLogs remoteLogs = context.replicas.getBroker().findRemoteLogs();
    if (remoteLogs == null || remoteLogs.getFetchThrottle().getDelayMs() > 0) {
      submitRead(null);
      return;
    }
    CompletableFuture<Chunk> read =
        remoteLogs
            .loadRange(replica.getLog(), offset, bounds.maxOffset(), maxBytes, readsCommitted)
            .thenApplyAsync(
                range -> {
                  try {
                    var records =
                        new Records.Memory(range.copyBatches(maxBytes, true, ByteBuffer::allocate));
                    remoteLogs.getFetchThrottle().recordBytes(records.sizeBytes());
                    return new Chunk(
                        offset,
                        readsCommitted,
                        listEntries(records, readsCommitted ? range.getAborted() : null),
                        records.sizeBytes());
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                },
                context.diskExecutor);
    Futures.handleResult(
        read,
        (loaded, failure) -> {
          if (failure != null) {
            LOG.warn(
                "Cannot read {} at offset {} from the remote store: {}",
                replica,
                offset,
                Futures.unwrapFailure(failure).toString());
          }
          submitRead(loaded);
        });
  }

  /** Any thread may call it. A read without batches is repeated after a delay. */
  private void submitRead(@Nullable Chunk read) {
    if (read == null || read.entries.isEmpty()) {
      context.scheduler.schedule(() -> completeRead(EMPTY), RETRY_DELAY_MS);
    } else {
      context.scheduler.execute(() -> completeRead(read));
    }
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

  private void completeRead(Chunk read) {
    if (!isClosed) {
      isReading = false;
      setChunk(read);
      readListener.run();
    }
  }

  private void setChunk(Chunk next) {
    context.pool.forceReserve(next.sizeBytes - chunk.sizeBytes);
    chunk = next;
  }

  /** Returns null if the read must be repeated. Any thread may call it. */
  private @Nullable Chunk readChunk(
      long offset, ReadBounds bounds, boolean readsCommitted, int maxBytes, boolean mayBlock) {
    PartitionLog log = replica.getLog();
    try {
      AbortedTransactions aborted =
          readsCommitted ? log.getStateProvider().getTransactionOutcomes().aborted() : null;
      Records records = log.readCached(offset, bounds.maxOffset(), maxBytes, true);
      if (records == null && mayBlock) {
        records = new Records.Memory(log.read(offset, bounds.maxOffset(), maxBytes, true));
      }
      if (records == null
          || records.sizeBytes() == 0
          || (aborted != null && !AbortedRanges.verifyOutcomes(log, aborted, records, mayBlock))) {
        return null;
      }
      List<Entry> entries = listEntries(records, aborted);
      replica.getReads().confirmRead(log, bounds.leaderEpoch());
      return aborted == null
              || aborted.equals(log.getStateProvider().getTransactionOutcomes().aborted())
          ? new Chunk(offset, readsCommitted, entries, records.sizeBytes())
          : null;
    } catch (ApiException _) {
      return null;
    } catch (IOException e) {
      LOG.error("Cannot read {} at offset {} for a share group: {}", replica, offset, e.toString());
      return null;
    }
  }
}
