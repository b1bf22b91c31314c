package io.towline.broker.fetch;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReadBounds;
import io.towline.broker.partition.RemoteLogs;
import io.towline.broker.partition.Replicas;
import io.towline.network.MemoryLimitException;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TransactionOutcomes;
import io.towline.storage.log.VerifiedRead;
import io.towline.storage.store.LogStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the records of a fetch response and sends it. It reads on the calling event loop while the
 * records are in memory, and continues on a disk thread from the first that is not.
 */
public final class ResponseReader {
  private static final Logger LOG = LoggerFactory.getLogger(ResponseReader.class);
  private static final int FIRST_ZSTD_VERSION = 10;
  private static final int LAST_KAFKA_GO_VERSION = 10;

  /** Stock appends a response to one segment, whose offsets must fit in 32 bits with a sign. */
  private static final long MAX_STOCK_OFFSET_COUNT = Integer.MAX_VALUE;

  /** Below this size, a copy costs less than a system call of its own. */
  private static final int MIN_FILE_REGION_BYTES = 64 << 10;

  /** A batch above this size and above the response's limit is a large batch. */
  private static final int MAX_ORDINARY_BATCH_BYTES = 2 << 20;

  /** Paces the requests of a fetcher that waits for memory and has nothing else to receive. */
  private static final int MEMORY_RETRY_DELAY_MS = 10;

  private final Replicas replicas;
  private final DiskExecutor followerDiskExecutor;
  private final DiskExecutor consumerDiskExecutor;
  private final int maxResponseBytes;

  public ResponseReader(
      Replicas replicas,
      DiskExecutor followerDiskExecutor,
      DiskExecutor consumerDiskExecutor,
      int maxResponseBytes) {
    this.replicas = replicas;
    this.followerDiskExecutor = followerDiskExecutor;
    this.consumerDiskExecutor = consumerDiskExecutor;
    this.maxResponseBytes = maxResponseBytes;
  }

  /**
   * Returns the base offset of the next batch with records, or else of the last below {@code
   * maxOffset}.
   */
  private static long skipEmptyBatches(PartitionLog log, long offset, long maxOffset)
      throws IOException {
    var cursor = new BatchCursor(log, offset, maxOffset);
    long baseOffset = offset;
    for (ByteBuffer bytes = cursor.next(); bytes != null; bytes = cursor.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      baseOffset = batch.baseOffset();
      if (batch.recordCount() > 0) {
        break;
      }
    }
    // The start offset can lie inside the first batch.
    return Math.max(offset, baseOffset);
  }

  void respond(int sessionId, List<ReadPlan> plans, FetchRequest request, FetchOrigin fetcher) {
    new Assembly(sessionId, plans, request, fetcher).run(null);
  }

  /** One response in progress. */
  private final class Assembly {
    private final int sessionId;
    private final List<ReadPlan> plans;
    private final boolean readsCommitted;
    private final int senderId;
    private final int requestMaxBytes;
    private final boolean isConsumer;
    private final boolean isStockFollower;

    /** A follower without a session is catching up, and no producer waits for it. */
    private final boolean isCatchUp;

    private final FetchOrigin fetcher;
    private final ResponseContent content;
    private final DivergenceChecks divergence;
    private int nextIndex;
    private int remainingBytes;
    private boolean hasRecords;
    private boolean lacksMemory;

    /** Whether the plan at {@code nextIndex} starts with a large batch. */
    private boolean isLargeBatch;

    /** Those of the records that were read for the plan at {@code nextIndex}. */
    private List<FetchResponse.AbortedTransaction> abortedTransactions = List.of();

    /** The source of the records for the plan at {@code nextIndex}, if they come from a file. */
    private @Nullable VerifiedRead fileRead;

    Assembly(int sessionId, List<ReadPlan> plans, FetchRequest request, FetchOrigin fetcher) {
      this.sessionId = sessionId;
      this.plans = plans;
      this.fetcher = fetcher;
      content = new ResponseContent(replicas, request, fetcher);
      readsCommitted = request.isolationLevel() != 0;
      senderId = request.getSenderId();
      isConsumer = senderId == -1;
      isStockFollower = senderId >= 0 && replicas.getBroker().isStockBroker(senderId);
      divergence = new DivergenceChecks(senderId, isStockFollower);
      isCatchUp = senderId >= 0 && sessionId == FetchSession.NO_SESSION_ID;
      requestMaxBytes = request.maxBytes();
      remainingBytes = Math.min(requestMaxBytes, maxResponseBytes);
    }

    /**
     * {@code threadStore} is the directory on whose disk thread it runs, or null on an event loop.
     */
    void run(@Nullable LogStore threadStore) {
      int allowanceBytes = fetcher.memory().getResponseAllowanceBytes();
      remainingBytes = Math.clamp(remainingBytes, 0, allowanceBytes);
      // This withholds even the first batch, which is otherwise exempt from remainingBytes.
      hasRecords |= allowanceBytes == 0;
      for (; nextIndex < plans.size(); nextIndex++) {
        ReadPlan plan = plans.get(nextIndex);
        abortedTransactions = List.of();
        isLargeBatch = false;
        if (plan.restartsFollower()) {
          addRestart(plan);
          continue;
        }
        LogStore store = plan.replica() == null ? null : plan.replica().getStore();
        boolean mayBlock = threadStore != null && threadStore.equals(store);
        // Only a disk thread opens a file. It may already run when the event loop leaves this
        // block.
        try (Closeable _ = mayBlock ? this::closeFileRead : null) {
          int lastFetchedEpoch = plan.position().lastFetchedEpoch();
          boolean mustVerify = divergence.mustVerifyLastRecord(plan);
          if (mustVerify && mayBlock && DivergenceChecks.isLastRecordCompacted(plan)) {
            // The follower then meets that gap, and copies the log again.
            long offset = plan.position().fetchOffset() - 1;
            addPartition(
                plan, plan.bounds().withDivergence(lastFetchedEpoch, offset), Records.EMPTY);
            continue;
          }
          Records records = mustVerify && !mayBlock ? null : readRecords(plan, mayBlock);
          if (records == null) {
            (isConsumer || isCatchUp ? consumerDiskExecutor : followerDiskExecutor)
                .getExecutor(requireNonNull(store))
                .execute(() -> run(store));
            return;
          }
          if (divergence.requiresNewCopy(plan, records)) {
            addPartition(plan, plan.bounds().withDivergence(lastFetchedEpoch, 0), Records.EMPTY);
          } else if (plan.mustReport() || records.sizeBytes() > 0) {
            addPartition(plan, plan.bounds(), replaceWithFileRegion(plan, records));
          }
        } catch (ApiException e) {
          addPartition(plan, ReadBounds.ofError(e.error()), Records.EMPTY);
        } catch (MemoryLimitException _) {
          // The fetcher asks again for these records, as after any response that is full.
          lacksMemory = true;
          if (!isLargeBatch) {
            remainingBytes = 0;
            hasRecords = true;
          }
          addPartition(plan, plan.bounds(), Records.EMPTY);
        } catch (IOException e) {
          LOG.error(
              "Cannot read {} at offset {}: {}",
              plan.replica(),
              plan.position().fetchOffset(),
              e.toString());
          if (e instanceof UnreadableLogException corruption && corruption.getIndexFile() != null) {
            requireNonNull(plan.replica())
                .getReads()
                .handleCorruption(plan.position().fetchOffset(), corruption);
          }
          addPartition(plan, ReadBounds.ofError(ErrorCode.KAFKA_STORAGE_ERROR), Records.EMPTY);
        }
      }
      FetchResponse response = content.toResponse(sessionId);
      if (lacksMemory && !hasRecords) {
        fetcher
            .scheduler()
            .schedule(() -> fetcher.responder().accept(response), MEMORY_RETRY_DELAY_MS);
      } else {
        fetcher.responder().accept(response);
      }
    }

    /** Returns null if the read needs the disk and must not block. */
    private @Nullable Records readRecords(ReadPlan plan, boolean mayBlock) throws IOException {
      int maxBytes = Math.clamp(plan.position().partitionMaxBytes(), 0, remainingBytes);
      if (!plan.hasRecords() || (hasRecords && maxBytes < RecordBatch.HEADER_BYTES)) {
        return Records.EMPTY;
      }
      if (plan.throttle() != null) {
        maxBytes = plan.throttle().limitBytes(maxBytes);
      }
      PartitionReplica replica = requireNonNull(plan.replica());
      if (fetcher.version() < FIRST_ZSTD_VERSION
          && replica.getPolicy().compression() == Compression.ZSTD) {
        throw new ApiException(ErrorCode.UNSUPPORTED_COMPRESSION_TYPE);
      }
      PartitionLog log = replica.getLog();
      if (plan.remoteRange() != null) {
        return mayBlock ? readRemoteRecords(plan, plan.remoteRange(), maxBytes) : null;
      }
      if (isStockFollower) {
        // Stock stops replicating after an append above segment.bytes, and a segment that was
        // replayed from the write-ahead log can be larger.
        maxBytes = Math.min(maxBytes, log.getPolicy().segmentBytes());
      }
      long offset = plan.position().fetchOffset();
      long maxOffset = plan.bounds().maxOffset();
      AbortedTransactions aborted =
          readsCommitted ? log.getStateProvider().getTransactionOutcomes().aborted() : null;
      // After a repair has removed these records, no scan could find their outcome.
      long importCount = log.getSegments().getImportedCompactionCount();
      Records records = readBatches(log, offset, maxOffset, maxBytes, mayBlock);
      if (records != null && senderId >= 0 && FillerRuns.endsWithFiller(records)) {
        records = FillerRuns.removeTrailingFillers(records);
        if (records.sizeBytes() == 0) {
          records = mayBlock ? readFillerRun(log, offset, maxOffset, maxBytes) : null;
        }
      }
      if (records != null && isStockFollower && maxOffset - offset > MAX_STOCK_OFFSET_COUNT) {
        records = Batches.limitOffsetCount(records, MAX_STOCK_OFFSET_COUNT);
      }
      boolean omitsEmptyBatches = isConsumer && (mayBlock || log.getPolicy().compacts());
      if (records != null && omitsEmptyBatches && EmptyBatches.hasOnlyEmptyBatches(records)) {
        if (!mayBlock) {
          return null;
        }
        // kafka-go rewinds to offset 1 after a response that has only empty batches.
        long nextOffset = skipEmptyBatches(log, offset, maxOffset);
        records = readBatches(log, nextOffset, maxOffset, maxBytes, mayBlock);
      }
      if (records == null) {
        return null;
      }
      if (aborted != null) {
        if (!AbortedRanges.verifyOutcomes(log, aborted, records, mayBlock)) {
          return null;
        }
        // This precedes the checks, which then also cover a change of the aborted ranges.
        abortedTransactions = AbortedRanges.findRanges(aborted, records);
        TransactionOutcomes outcomes = log.getStateProvider().getTransactionOutcomes();
        if (!outcomes.aborted().equals(aborted)
            || importCount != log.getSegments().getImportedCompactionCount()
            || outcomes.lastStableOffset() < plan.bounds().lastStableOffset()) {
          // A follower has started to copy the log again since the plan was made.
          throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
        }
      }
      long startOffset = log.getStartOffset();
      replica.getReads().confirmRead(log, plan.bounds().leaderEpoch());
      if (offset < startOffset && offset >= log.getLogStartOffset() && senderId >= -1) {
        // The records have moved to the remote store since the plan was made.
        abortedTransactions = List.of();
        return Records.EMPTY;
      }
      if (offset < startOffset) {
        // Only a leader may make a consumer reset its position.
        throw new ApiException(
            isConsumer && !replica.isLeader()
                ? ErrorCode.NOT_LEADER_OR_FOLLOWER
                : ErrorCode.OFFSET_OUT_OF_RANGE);
      }
      return finishRead(plan, records, omitsEmptyBatches);
    }

    private Records readRemoteRecords(ReadPlan plan, RemoteLogs.Range range, int maxBytes)
        throws IOException {
      var records =
          new Records.Memory(
              range.copyBatches(maxBytes, !hasRecords, fetcher.memory()::allocateResponseBuffer));
      abortedTransactions = AbortedRanges.findRanges(range.getAborted(), records);
      return finishRead(plan, records, /* omitsEmptyBatches= */ true);
    }

    /** Counts {@code records}, and returns those that the fetcher gets. */
    private Records finishRead(ReadPlan plan, Records records, boolean omitsEmptyBatches) {
      remainingBytes = Math.max(0, remainingBytes - records.sizeBytes());
      hasRecords |= records.sizeBytes() > 0;
      if (plan.throttle() != null) {
        plan.throttle().recordBytes(records.sizeBytes());
      }
      if (!omitsEmptyBatches) {
        return records;
      }
      Records kept = EmptyBatches.omitAllButLast(records);
      return mayBeKafkaGo(plan) && EmptyBatches.hasOnlyEmptyBatches(kept)
          ? EmptyBatches.appendIncompleteBatch(kept)
          : kept;
    }

    /**
     * kafka-go sends the same value for both limits. Sarama, which takes an incomplete batch for an
     * oversized one, has the same versions but not that.
     */
    private boolean mayBeKafkaGo(ReadPlan plan) {
      return fetcher.version() <= LAST_KAFKA_GO_VERSION
          && plan.position().partitionMaxBytes() == requestMaxBytes;
    }

    /** Returns null if the read needs the disk and must not block. */
    private @Nullable Records readBatches(
        PartitionLog log, long offset, long maxOffset, int maxBytes, boolean mayBlock)
        throws IOException {
      // The first batch goes out whole even above the limits, so that the fetcher makes progress.
      Records cached = log.readCached(offset, maxOffset, maxBytes, !hasRecords);
      boolean mustCopy =
          cached != null && senderId >= 0 && isLargeBatch(cached.sizeBytes(), maxBytes);
      if (!mayBlock || (cached != null && !mustCopy)) {
        return mustCopy ? null : cached;
      }
      if (cached != null) {
        // The encoder's copy would count as ordinary traffic, and its failure close the connection.
        ByteBuffer bytes = allocateBuffer(log, cached.sizeBytes(), maxBytes);
        cached.copyTo(bytes);
        return new Records.Memory(bytes.flip());
      }
      closeFileRead();
      fileRead =
          VerifiedRead.open(
              log,
              offset,
              maxOffset,
              maxBytes,
              !hasRecords,
              /* usesPageCache= */ !isCatchUp,
              capacity -> allocateBuffer(log, capacity, maxBytes));
      return new Records.Memory(fileRead.getBatches());
    }

    private static boolean isLargeBatch(int sizeBytes, int maxBytes) {
      return sizeBytes > Math.max(maxBytes, MAX_ORDINARY_BATCH_BYTES);
    }

    private ByteBuffer allocateBuffer(PartitionLog log, int capacity, int maxBytes) {
      isLargeBatch = isLargeBatch(capacity, maxBytes);
      if (!isLargeBatch || senderId < 0) {
        return fetcher.memory().allocateResponseBuffer(capacity);
      }
      long limitBytes = replicas.getBroker().getMaxBatchBytes();
      if (capacity > limitBytes) {
        LOG.error(
            "Cannot send a batch of {} bytes in {} to broker {}: the limit is {} bytes, a quarter of the heap and of the direct memory. Raise both on all replicas",
            capacity,
            log.getDirectory(),
            senderId,
            limitBytes);
        throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
      }
      return fetcher.memory().allocateLargeBatchBuffer(capacity);
    }

    private void closeFileRead() throws IOException {
      if (fileRead != null) {
        VerifiedRead read = fileRead;
        fileRead = null;
        read.close();
      }
    }

    /**
     * Returns the file region of {@code records} if they are all that the last read has verified.
     * The response then holds no memory while a slow fetcher receives it.
     */
    private Records replaceWithFileRegion(ReadPlan plan, Records records) throws IOException {
      if (fileRead == null
          || records.sizeBytes() != fileRead.getBatches().remaining()
          || records.sizeBytes() < MIN_FILE_REGION_BYTES
          || !fetcher.memory().canSendFiles()) {
        return records;
      }
      FileLease lease = fileRead.leaseRegion(plan.bounds().highWatermark());
      if (lease == null) {
        return records;
      }
      fetcher.memory().replaceLastBuffer(lease);
      return lease.region();
    }

    /** Like a single batch, a run exceeds {@code maxBytes} only at the start of the response. */
    private Records readFillerRun(PartitionLog log, long offset, long maxOffset, int maxBytes)
        throws IOException {
      closeFileRead();
      Records run = FillerRuns.readRun(log, offset, maxOffset);
      if (hasRecords && run.sizeBytes() > maxBytes) {
        return Records.EMPTY;
      }
      ByteBuffer bytes = fetcher.memory().allocateResponseBuffer(run.sizeBytes());
      run.copyTo(bytes);
      return new Records.Memory(bytes.flip());
    }

    private void addRestart(ReadPlan plan) {
      if (hasRecords && remainingBytes == 0) {
        // Without the start offset, the follower asks again.
        addPartition(plan, ReadBounds.ofError(ErrorCode.OFFSET_OUT_OF_RANGE), Records.EMPTY);
        return;
      }
      Records state =
          requireNonNull(plan.replica())
              .getReads()
              .encodeDeletedProducers(plan.bounds().startOffset());
      remainingBytes = Math.max(0, remainingBytes - state.sizeBytes());
      hasRecords |= state.sizeBytes() > 0;
      addPartition(plan, plan.bounds(), state);
    }

    private void addPartition(ReadPlan plan, ReadBounds bounds, Records records) {
      content.addPartition(plan, bounds, records, abortedTransactions);
    }
  }
}
