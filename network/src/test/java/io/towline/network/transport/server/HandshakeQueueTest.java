package io.towline.network.transport.server;

import static org.assertj.core.api.Assertions.assertThat;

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
}
