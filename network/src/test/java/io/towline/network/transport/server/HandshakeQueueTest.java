package io.towline.network.transport.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class HandshakeQueueTest {
  @Test
  void passesEachReleasedPermitToTheNewestWaitingHandshake() {
    var queue = new HandshakeQueue(1);
    var startedIndexes = new ArrayList<Integer>();
    List<Runnable> starts =
        IntStream.range(0, 4).<Runnable>mapToObj(index -> () -> startedIndexes.add(index)).toList();
    assertThat(starts.stream().map(queue::acquire)).containsExactly(true, false, false, false);
    queue.release(starts.get(3));
    assertThat(startedIndexes).isEmpty();
    queue.release(starts.get(0));
    assertThat(startedIndexes).containsExactly(2);
    queue.release(starts.get(2));
    assertThat(startedIndexes).containsExactly(2, 1);
    assertThat(queue.hasWaitingHandshakes()).isFalse();
  }

  // Expected to fail: journal/bugs/network/N-1350-tls-handshakes-fill-heap.md
  @Test
  void startsAWaitingHandshakeWhileStalledOnesKeepArriving() {
    var queue = new HandshakeQueue(1);
    var startedIndexes = new ArrayList<Integer>();
    List<Runnable> starts =
        IntStream.range(0, 1_000)
            .<Runnable>mapToObj(index -> () -> startedIndexes.add(index))
            .toList();
    int healthyIndex = 1;
    assertThat(queue.acquire(starts.getFirst())).isTrue();
    startedIndexes.add(0);
    assertThat(queue.acquire(starts.get(healthyIndex))).isFalse();

    // One stalled handshake arrives before each timeout of the active one.
    for (Runnable stalled : starts.subList(healthyIndex + 1, starts.size())) {
      assertThat(queue.acquire(stalled)).isFalse();
      queue.release(starts.get(startedIndexes.getLast()));
    }

    assertThat(startedIndexes).hasSize(starts.size() - 1);
    assertThatThrownBy(() -> assertThat(startedIndexes).contains(healthyIndex))
        .isInstanceOf(AssertionError.class);
  }
}
