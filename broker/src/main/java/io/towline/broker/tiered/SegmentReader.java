package io.towline.broker.tiered;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.remote.SparseIndexes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads remote segments in aligned chunks, through the cache. Thread-safe; no method blocks. */
final class SegmentReader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentReader.class);

  /** Bounds what one partition contributes to a response, and holds in memory meanwhile. */
  private static final int MAX_RANGE_CHUNK_COUNT = 2;

  private static final int READ_AHEAD_CHUNK_COUNT = 2;
  private static final int POOL_DIVISOR = 16;
  private static final ObjectCache.Kind<byte[]> BYTES =
      new ObjectCache.Kind<>(byte[].class, bytes -> bytes.length);

  /** Receives batches in order, and returns whether it needs more. */
  interface BatchVisitor {
    boolean visitBatch(RecordBatch batch) throws IOException;
  }

  private record ChunkKey(RemoteSegment.Id segment, int chunkIndex) {}

  private record IndexKey(RemoteSegment.Id segment, RemoteStore.IndexType type) {}

  private final RemoteStore store;
  private final ObjectCache chunkCache;
  private final ObjectCache indexCache;
  private final Executor executor;
  private final int chunkBytes;
  private final ChunkPool pool;
  private final ObjectCache.Kind<Chunk> chunkKind;
  private final Scheduler scheduler;

  /** {@code chunkCacheBytes} includes the evicted chunks that await their reuse. */
  SegmentReader(
      TieredEnvironment environment, long chunkCacheBytes, ObjectCache indexCache, int chunkBytes) {
    store = environment.store();
    executor = environment.diskExecutor();
    scheduler = environment.scheduler();
    this.indexCache = indexCache;
    this.chunkBytes = chunkBytes;
    chunkCache = new ObjectCache(chunkCacheBytes - chunkCacheBytes / POOL_DIVISOR, scheduler);
    pool = new ChunkPool(chunkBytes, chunkCacheBytes / POOL_DIVISOR);
    chunkKind =
        new ObjectCache.Kind<>(Chunk.class, chunk -> chunk.getBytes().length, pool::addEvicted);
  }

  /** Fails if the index is missing. */
  CompletableFuture<byte[]> readIndex(RemoteSegment segment, RemoteStore.IndexType type) {
    return indexCache.getValue(
        new IndexKey(segment.id(), type),
        BYTES,
        /* expectedBytes= */ 0,
        () -> fetchIndex(segment, type));
  }

  /** Returns the failure for an index that is malformed, and has it read again later. */
  CompletionException rejectIndex(RemoteSegment segment, RemoteStore.IndexType type) {
    indexCache.expireValue(new IndexKey(segment.id(), type));
    return new CompletionException(
        new IOException("The %s index of the %s is damaged".formatted(type, segment)));
  }

  /**
   * Loads the batches of {@code span} from {@code offset} on.
   *
   * @param successor supplies the segment in which the reader continues, for the read-ahead
   */
  CompletableFuture<RemoteRange> loadRange(
      SegmentCatalog.Span span,
      long offset,
      long maxOffset,
      int maxBytes,
      Supplier<Optional<SegmentCatalog.Span>> successor) {
    RemoteSegment segment = span.segment();
    int limitBytes = Math.clamp(maxBytes, 1, MAX_RANGE_CHUNK_COUNT * chunkBytes);
    CompletableFuture<Integer> start =
        offset <= segment.baseOffset()
            ? completedFuture(0)
            : readIndex(segment, RemoteStore.IndexType.OFFSET)
                .thenApply(index ->
                    SparseIndexes.findPositionBefore(index, offset - segment.baseOffset()));
    return start.thenCompose(position -> {
      if (position < 0 || position > segment.sizeBytes()) {
        throw rejectIndex(segment, RemoteStore.IndexType.OFFSET);
      }
      int endPosition = (int) Math.min(segment.sizeBytes(), (long) position + limitBytes);
      CompletableFuture<RemoteRange> range =
          locateBatches(
              span,
              position,
              endPosition,
              offset,
              Math.min(maxOffset, span.endOffset()),
              limitBytes);
      if (maxBytes > 1) {
        readAhead(segment, Math.ceilDiv(endPosition, chunkBytes), successor);
      }
      return range;
    });
  }

  /**
   * Passes the batches of {@code span} from the one that has {@code offset} on to {@code visitor}.
   */
  CompletableFuture<Void> scanBatches(SegmentCatalog.Span span, long offset, BatchVisitor visitor) {
    var nextOffset = new AtomicLong(offset);
    return AsyncLoop.repeatWhile(
        () ->
            loadRange(span, nextOffset.get(), Long.MAX_VALUE, chunkBytes, Optional::empty)
                .thenCompose(range ->
                    AsyncLoop.submitCall(
                        () -> {
                          for (RecordBatch batch :
                              RecordBatch.split(
                                  range.copyBatches(
                                      Integer.MAX_VALUE, true, ByteBuffer::allocate))) {
                            nextOffset.set(batch.endOffset());
                            if (!visitor.visitBatch(batch)) {
                              return false;
                            }
                          }
                          return !range.isEmpty() && nextOffset.get() < span.endOffset();
                        },
                        executor)),
        executor);
  }

  private CompletableFuture<RemoteRange> locateBatches(
      SegmentCatalog.Span span,
      int position,
      int endPosition,
      long offset,
      long maxOffset,
      int maxBytes) {
    RemoteSegment segment = span.segment();
    int firstIndex = position / chunkBytes;
    int endIndex = Math.ceilDiv(endPosition, chunkBytes);
    Runnable damageHandler =
        () -> {
          IntStream.range(firstIndex, endIndex)
              .forEach(index -> chunkCache.expireValue(new ChunkKey(segment.id(), index)));
          indexCache.expireValue(new IndexKey(segment.id(), RemoteStore.IndexType.OFFSET));
        };
    return readChunks(segment, firstIndex, endIndex)
        .thenCompose(bytes -> {
          try {
            BatchLocator.Result result =
                bytes
                    .readPinned(() ->
                        BatchLocator.locateBatches(bytes, position, offset, maxOffset, maxBytes))
                    .orElseGet(() -> new BatchLocator.Incomplete(endPosition));
            return switch (result) {
              case BatchLocator.Incomplete(int requiredPosition) ->
                  locateBatches(span, position, requiredPosition, offset, maxOffset, maxBytes);
              case BatchLocator.Located located ->
                  completedFuture(
                      new RemoteRange(bytes, located, new AbortedTransactions(), damageHandler));
              case BatchLocator.Exhausted _ -> completedFuture(createFiller(span));
            };
          } catch (IOException e) {
            LOG.error("Cannot read offset {}: {}", offset, e.getMessage());
            damageHandler.run();
            return failedFuture(e);
          }
        });
  }

  private CompletableFuture<SegmentBytes> readChunks(
      RemoteSegment segment, int firstIndex, int endIndex) {
    List<ChunkKey> keys =
        IntStream.range(firstIndex, endIndex)
            .mapToObj(index -> new ChunkKey(segment.id(), index))
            .toList();
    return chunkCache
        .awaitAdmission(keys)
        .thenCompose(_ -> {
          List<CompletableFuture<Chunk>> chunks =
              keys.stream()
                  .map(key ->
                      chunkCache.getValue(
                          key,
                          chunkKind,
                          pool.getArrayLength(getChunkSize(segment, key.chunkIndex)),
                          () -> fetchChunk(segment, key.chunkIndex)))
                  .toList();
          return CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ ->
                  new SegmentBytes(
                      segment,
                      chunkBytes,
                      firstIndex,
                      chunks.stream().map(CompletableFuture::join).toList()));
        });
  }

  /** Returns an empty batch, which moves a consumer to the end of {@code span}. */
  private RemoteRange createFiller(SegmentCatalog.Span span) {
    long offset = span.endOffset() - 1;
    var filler = new byte[RecordBatch.HEADER_BYTES];
    FillerBatches.createCompactedBatch(offset, span.segment().epochs().getEpochAt(offset))
        .get(filler);
    return new RemoteRange(
        new SegmentBytes(
            span.segment(), filler.length, 0, List.of(new Chunk(filler, scheduler::getNowMs))),
        new BatchLocator.Located(0, filler.length, false),
        new AbortedTransactions(),
        () -> {});
  }

  private void readAhead(
      RemoteSegment segment, int firstIndex, Supplier<Optional<SegmentCatalog.Span>> successor) {
    int remainingCount =
        READ_AHEAD_CHUNK_COUNT - prefetchChunks(segment, firstIndex, READ_AHEAD_CHUNK_COUNT);
    if (remainingCount > 0) {
      successor
          .get()
          .map(SegmentCatalog.Span::segment)
          .ifPresent(next -> {
            indexCache.prefetchValue(
                new IndexKey(next.id(), RemoteStore.IndexType.OFFSET),
                BYTES,
                /* expectedBytes= */ 0,
                () -> fetchIndex(next, RemoteStore.IndexType.OFFSET));
            prefetchChunks(next, 0, remainingCount);
          });
    }
  }

  /** Returns how many of the chunks exist. */
  private int prefetchChunks(RemoteSegment segment, int firstIndex, int maxCount) {
    int count = Math.min(maxCount, Math.ceilDiv(segment.sizeBytes(), chunkBytes) - firstIndex);
    IntStream.range(firstIndex, firstIndex + count)
        .forEach(index ->
            chunkCache.prefetchValue(
                new ChunkKey(segment.id(), index),
                chunkKind,
                pool.getArrayLength(getChunkSize(segment, index)),
                () -> fetchChunk(segment, index)));
    return count;
  }

  private int getChunkSize(RemoteSegment segment, int index) {
    return Math.min(chunkBytes, segment.sizeBytes() - index * chunkBytes);
  }

  /** The array of a failed read is never reused, since the store may still write to it. */
  private CompletableFuture<Chunk> fetchChunk(RemoteSegment segment, int index) {
    int sizeBytes = getChunkSize(segment, index);
    return store
        .fetchRange(segment, index * chunkBytes, sizeBytes, pool.reserveArray(sizeBytes))
        .thenApply(bytes -> new Chunk(bytes, scheduler::getNowMs));
  }

  private CompletableFuture<byte[]> fetchIndex(RemoteSegment segment, RemoteStore.IndexType type) {
    return store
        .fetchIndex(segment, type)
        .thenApply(index ->
            index.orElseThrow(() ->
                new CompletionException(
                    new IOException(
                        "The store lacks the %s index of the %s".formatted(type, segment)))));
  }
}
