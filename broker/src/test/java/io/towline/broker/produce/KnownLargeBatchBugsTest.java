package io.towline.broker.produce;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.config.resource.MemoryPool;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.TrafficMemory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownLargeBatchBugsTest {
  private static final long MIB = 1 << 20;

  private final List<MemoryLimitException> evictions = new ArrayList<>();
  private long nowNanos;

  // journal/bugs/replication/R-646-large-batch-stops-replication.md
  @Test
  void sendsTheLargestAcceptedBatchToAFollower() {
    // A heap of 256 MiB, with towline.network.request.memory.bytes at 128 MiB.
    int batchBytes = getBatchLimitBytes(128 * MIB);
    ConnectionMemory follower = openConnection(createTraffic(32 * MIB));

    Throwable failure = catchThrowable(() -> follower.reserve(batchBytes));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MemoryLimitException.class);
    }

    assertThatThrownBy(() -> assertThat(failure).isNull()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/network/N-648-followers-evict-each-other.md
  @Test
  void keepsAFollowerThatIsReceivingALargeBatch() {
    // The default shares of a heap of 1 GiB.
    long batchBytes = 60 * MIB;
    assertThat(batchBytes).isLessThan(getBatchLimitBytes(256 * MIB));
    TrafficMemory traffic = createTraffic(128 * MIB);
    openConnection(traffic).reserve(batchBytes);

    // The transfer takes 500 ms at 1 Gbit/s. No call can report its sent bytes.
    nowNanos += MILLISECONDS.toNanos(200);
    Throwable failure = catchThrowable(() -> openConnection(traffic).reserve(batchBytes));
    if (failure != null) {
      assertThat(failure).isInstanceOf(MemoryLimitException.class);
    }

    assertThatThrownBy(() -> assertThat(evictions).isEmpty()).isInstanceOf(AssertionError.class);
  }

  private int getBatchLimitBytes(long clientTrafficBytes) {
    ConnectionMemory producer = openConnection(createTraffic(clientTrafficBytes));
    return new ValidationBudget(producer.openReservation(0, false))
        .getBatchLimitBytes(Integer.MAX_VALUE);
  }

  private TrafficMemory createTraffic(long limitBytes) {
    return new TrafficMemory("limit", new MemoryPool(limitBytes), () -> nowNanos);
  }

  private ConnectionMemory openConnection(TrafficMemory traffic) {
    return new ConnectionMemory(traffic, evictions::add);
  }
}
