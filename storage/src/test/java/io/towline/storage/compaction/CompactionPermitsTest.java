package io.towline.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.config.resource.ResourceBudget;
import io.towline.storage.store.StoreConfig;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/storage/D-1330-concurrent-compaction-exhausts-heap.md. */
final class CompactionPermitsTest {
  private long nowNanos;
  private final CompactionPermits permits = new CompactionPermits(1, () -> nowNanos);
  private final CompactionPermits.Permit first = permits.createPermit();
  private final CompactionPermits.Permit second = permits.createPermit();

  @ParameterizedTest
  @CsvSource({"256, 1", "1024, 1", "8192, 3", "65536, 12"})
  void limitsConcurrentDirectoriesByTheHeap(long heapMib, int expectedCount) {
    var budget = new ResourceBudget(heapMib << 20, heapMib << 20, 10_000);
    CompactionPermits shared =
        StoreConfig.from(new Config("test", Map.of()), budget, 12).compactionPermits();

    assertThat(IntStream.range(0, 12).filter(_ -> tryAcquire(shared.createPermit())).count())
        .isEqualTo(expectedCount);
  }

  @Test
  void grantsAReleasedPermitToTheEarliestWaiter() {
    assertThat(tryAcquire(first)).isTrue();

    assertThat(
            second.acquire(() -> {
              first.release();
              assertThat(tryAcquire(first)).isFalse();
              return false;
            }))
        .isTrue();
  }

  @Test
  void ignoresAHolderOnlyOnceItHasStalled() {
    assertThat(tryAcquire(first)).isTrue();
    nowNanos += CompactionPermits.STALL_TIMEOUT_NANOS;
    first.recordProgress();
    assertThat(tryAcquire(second)).isFalse();

    nowNanos += CompactionPermits.STALL_TIMEOUT_NANOS;
    assertThat(tryAcquire(second)).isTrue();
    assertThat(tryAcquire(permits.createPermit())).isFalse();
  }

  private static boolean tryAcquire(CompactionPermits.Permit permit) {
    boolean isAcquired = permit.acquire(() -> true);
    if (!isAcquired) {
      permit.release();
    }
    return isAcquired;
  }
}
