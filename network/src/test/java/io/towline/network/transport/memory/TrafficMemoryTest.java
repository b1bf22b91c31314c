package io.towline.network.transport.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.resource.MemoryPool;
import io.towline.network.MemoryLimitException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TrafficMemoryTest {
  private static final long MIB = 1 << 20;

  private long nowNanos;
  private final MemoryPool pool = new MemoryPool(64 * MIB);
  private final TrafficMemory traffic = new TrafficMemory("limit", pool, () -> nowNanos);
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void evictsTheConnectionThatHasStalledLongest() {
    openAccount("oldest", 18 * MIB);
    nowNanos += SECONDS.toNanos(5);
    openAccount("newer", 19 * MIB);
    openAccount("newest", 19 * MIB);
    nowNanos += SECONDS.toNanos(1);
    openAccount("healthy", 8 * MIB);
    assertThat(evictedNames).containsExactly("oldest");
  }

  @Test
  void evictsALargerConnectionThatHasNotStalled() {
    openAccount("small", 6 * MIB);
    openAccount("large", 50 * MIB);
    openAccount("healthy", 8 * MIB);
    assertThat(evictedNames).containsExactly("large");
  }

  @Test
  void refusesTheRequesterIfItWouldHoldTheMost() {
    openAccount("first", 20 * MIB);
    openAccount("second", 20 * MIB);
    assertThatThrownBy(() -> openAccount("largest", 21 * MIB))
        .isInstanceOf(MemoryLimitException.class);
    assertThat(evictedNames).isEmpty();
    assertThat(pool.getUsedBytes()).isEqualTo(40 * MIB);
  }

  @Test
  void countsAHandlersMemoryAfterItsConnectionHasClosed() {
    ConnectionMemory account = openAccount("closed", MIB);
    ConnectionMemory.Reservation reservation = account.openReservation(MIB, false);
    reservation.reserve(MIB);
    account.close();
    assertThat(pool.getUsedBytes()).isEqualTo(2 * MIB);
    assertThatThrownBy(() -> reservation.reserve(1)).isInstanceOf(MemoryLimitException.class);
    reservation.close(0);
    reservation.close(0);
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void evictsAWaitingRequestOnlyIfItCanBeCanceled() {
    ConnectionMemory.Reservation reservation =
        openAccount("waiting", 56 * MIB).openReservation(56 * MIB, false);
    nowNanos += SECONDS.toNanos(1);
    openAccount("within the headroom", MIB);
    assertThatThrownBy(() -> openAccount("refused", 3 * MIB))
        .isInstanceOf(MemoryLimitException.class);
    reservation.setCancellation(() -> {});
    openAccount("healthy", 8 * MIB);
    assertThat(evictedNames).containsExactly("waiting");
  }

  // Expected to fail: journal/bugs/network/N-1331-consumers-evict-each-other.md
  @Test
  void evictsNoYoungTransferOfAProducerForSlowConsumers() {
    for (int index = 0; index < 5; index++) {
      openAccount("slow consumer", 10 * MIB).recordClientTransfer();
    }
    nowNanos += SECONDS.toNanos(3);
    ConnectionMemory producer = openAccount("producer", 4 * MIB);
    nowNanos += MILLISECONDS.toNanos(300);
    producer.recordClientTransfer();

    openAccount("new consumer", 10 * MIB);

    assertThatThrownBy(() -> assertThat(evictedNames).doesNotContain("producer"))
        .isInstanceOf(AssertionError.class);
  }

  private ConnectionMemory openAccount(String name, long sizeBytes) {
    var account = new ConnectionMemory(traffic, _ -> evictedNames.add(name));
    account.reserve(sizeBytes);
    return account;
  }
}
