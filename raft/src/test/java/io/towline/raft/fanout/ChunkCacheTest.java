package io.towline.raft.fanout;

import static io.towline.raft.TestBatches.buildBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.towline.raft.core.model.LogTail;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ChunkCacheTest {
  private static final int RECORDS_PER_BATCH = 2;

  private final ChunkCache cache = new ChunkCache(FanOutResources::allocateOffHeap);
  private LogTail log = LogTail.EMPTY;
  private long endOffset;

  @AfterEach
  void clearCache() {
    cache.clear();
  }

  @Test
  void returnsSameBytesAsLogFromAnyOffsetOfChunk() {
    appendBatches(100, 5000);
    loadChunk(0);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1000; round++) {
      long fromOffset = random.nextLong(endOffset);
      long toOffset =
          (random.nextLong(fromOffset, endOffset) / RECORDS_PER_BATCH + 1) * RECORDS_PER_BATCH;
      int maxBytes = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(100_000);
      BatchBuffer.Slice slice = requireNonNull(cache.read(fromOffset, toOffset, maxBytes));
      assertThat(slice.batches()).isEqualTo(log.read(fromOffset, toOffset, maxBytes));
      slice.owner().release();
    }
    assertThat(cache.read(endOffset, endOffset + 1, 1)).isNull();
  }

  @Test
  void freesOldestChunksAboveCapacity() {
    appendBatches(40, 1_000_000);
    List<ByteBuf> chunks = new ArrayList<>();
    for (long offset = 0; offset < endOffset; offset += RECORDS_PER_BATCH) {
      chunks.add(loadChunk(offset));
    }
    assertThat(chunks.stream().filter(chunk -> chunk.refCnt() > 0))
        .hasSize(ChunkCache.CAPACITY_BYTES / 1_000_000);
    assertThat(cache.read(0, endOffset, 1)).isNull();
  }

  @Test
  void freesChunksAfterPeriodWithoutReads() {
    appendBatches(1, 500_000);
    ByteBuf chunk = loadChunk(0);
    requireNonNull(cache.read(0, endOffset, 1)).owner().release();
    cache.clearIfUnused();
    assertThat(chunk.refCnt()).isOne();
    cache.clearIfUnused();
    assertThat(chunk.refCnt()).isZero();
  }

  @Test
  void freesShortAndDuplicateChunksWithTheirReply() {
    appendBatches(1, 500_000);
    loadChunk(0);
    assertThat(loadChunk(0).refCnt()).isZero();
    appendBatches(1, 100);
    assertThat(loadChunk(RECORDS_PER_BATCH).refCnt()).isZero();
  }

  /** Returns the chunk's buffer, after releasing the slice of the reply. */
  private ByteBuf loadChunk(long offset) {
    ByteBuf owner =
        cache
            .addAndRead(log.read(offset, endOffset, ChunkCache.CHUNK_BYTES), offset, endOffset, 1)
            .owner();
    owner.release();
    return owner;
  }

  private void appendBatches(int count, int valueBytes) {
    for (int index = 0; index < count; index++) {
      log =
          log.append(
              endOffset,
              endOffset + RECORDS_PER_BATCH,
              buildBatch(endOffset, 1, "x".repeat(valueBytes), "y"));
      endOffset += RECORDS_PER_BATCH;
    }
  }
}
