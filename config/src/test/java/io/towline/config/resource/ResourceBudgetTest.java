package io.towline.config.resource;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ResourceBudgetTest {
  @Test
  void leavesTheMetadataAndTheReplicasTheirShareOfTheHeap() {
    ResourceBudget budget = ResourceBudget.createForProcess();
    long heapBytes = Runtime.getRuntime().maxMemory();
    assertThat(sumHeapPoolBytes(budget))
        .isBetween(1L, heapBytes - heapBytes / ResourceBudget.METADATA_SHARE_DIVISOR);
  }

  @Test
  void sizesTrafficByTheSmallerOfHeapAndDirectMemory() {
    var budget = new ResourceBudget(8000, 800, 1024);
    assertThat(budget.getPool(MemoryOwner.CLIENT_TRAFFIC).getLimitBytes()).isEqualTo(200);
    assertThat(budget.getPool(MemoryOwner.BATCH_CACHE).getLimitBytes()).isEqualTo(1000);
  }

  @Test
  void refusesAReservationBeyondTheLimit() {
    var pool = new MemoryPool(100);
    assertThat(pool.tryReserve(60)).isTrue();
    assertThat(pool.tryReserve(41)).isFalse();
    pool.forceReserve(50);
    assertThat(pool.getFreeBytes()).isEqualTo(-10);
    pool.release(60);
    assertThat(pool.tryReserve(50)).isTrue();
  }

  @Test
  void assignsClientsTheDescriptorsThatSegmentsAndPeersLeave() {
    var budget = new ResourceBudget(1 << 30, 1 << 30, 4096);
    assertThat(budget.reserveSegmentDescriptors(4096)).isEqualTo(864);
    assertThat(budget.getPeerDescriptorCount()).isEqualTo(432);
    assertThat(budget.getClientDescriptorCount()).isEqualTo(4096 - 640 - 864 - 432);
  }

  @Test
  void boundsHandshakesFarBelowConnections() {
    var budget = new ResourceBudget(4L << 30, 4L << 30, 1 << 20);
    assertThat(budget.getClientDescriptorCount()).isGreaterThan(50_000);
    assertThat(budget.getMaxHandshakeCount()).isEqualTo(16_384);
  }

  // Expected to fail: journal/bugs/network/N-1350-tls-handshakes-fill-heap.md
  @Test
  void fitsTheAdmittedTlsConnectionsBesideFullShares() {
    long heapBytes = 256 << 20;
    // The size of an idle TLS connection in docs/reference/limits.md.
    long connectionBytes = 9 << 10;
    var budget = new ResourceBudget(heapBytes, heapBytes, 1 << 20);
    long usedBytes =
        sumHeapPoolBytes(budget)
            + heapBytes / ResourceBudget.METADATA_SHARE_DIVISOR
            + budget.getClientDescriptorCount() * connectionBytes;

    assertThatThrownBy(() -> assertThat(usedBytes).isLessThanOrEqualTo(heapBytes))
        .isInstanceOf(AssertionError.class);
  }

  private static long sumHeapPoolBytes(ResourceBudget budget) {
    return Arrays.stream(MemoryOwner.values())
        .filter(owner -> owner != MemoryOwner.LARGE_BATCHES)
        .mapToLong(owner -> budget.getPool(owner).getLimitBytes())
        .sum();
  }
}
