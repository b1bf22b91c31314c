package io.towline.broker.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ChunkPoolTest {
  private static final int CHUNK_BYTES = 100;

  private final AtomicLong nowMs = new AtomicLong();
  private final ChunkPool pool = new ChunkPool(CHUNK_BYTES, CHUNK_BYTES);
  private final Chunk chunk = new Chunk(pool.reserveArray(CHUNK_BYTES - 1).get(), nowMs::get);

  @Test
  void reusesAnArrayOnlyOnceItIsUnpinnedAndIdle() {
    pool.addEvicted(chunk);
    assertThat(chunk.tryPin()).isTrue();
    nowMs.addAndGet(1_000);
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isNotSameAs(chunk.getBytes());
    chunk.unpin();
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isNotSameAs(chunk.getBytes());

    nowMs.addAndGet(1_000);
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isSameAs(chunk.getBytes());
    assertThat(chunk.tryPin()).isFalse();
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isNotSameAs(chunk.getBytes());
  }

  @Test
  void dropsTheOldestArrayAboveItsCapacity() {
    var later = new Chunk(pool.reserveArray(CHUNK_BYTES).get(), nowMs::get);
    pool.addEvicted(chunk);
    pool.addEvicted(later);
    nowMs.addAndGet(1_000);
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isSameAs(later.getBytes());
    assertThat(pool.reserveArray(CHUNK_BYTES).get()).isNotSameAs(chunk.getBytes());
  }
}
