package io.towline.storage.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.TestLogs;
import io.towline.storage.store.FlushQueue.Flush;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlushQueueTest {
  private final FlushQueue queue = new FlushQueue();
  private final List<PartitionLog> logs;

  FlushQueueTest(@TempDir Path root) throws IOException {
    try (LogStore store = TestLogs.openStore(root, 1)) {
      logs =
          IntStream.range(0, 4)
              .mapToObj(index -> store.create(TestLogs.TOPIC_ID, "events", index))
              .toList();
    }
  }

  @Test
  void startsCatchUpFlushesLastAndTwoAtATime() {
    logs.subList(0, 3).forEach(log -> queue.addCatchUpLog(log, 10));
    queue.addLog(logs.get(3));
    assertThat(queue.takeFlush()).isEqualTo(new Flush(logs.get(3), 0));
    assertThat(queue.takeFlush()).isEqualTo(new Flush(logs.get(0), 10));
    assertThat(queue.takeFlush()).isEqualTo(new Flush(logs.get(1), 10));
    assertThat(queue.takeFlush()).isNull();
    assertThat(queue.getCatchUpBytes()).isEqualTo(30);

    queue.finishFlush(new Flush(logs.get(0), 10));
    assertThat(queue.getCatchUpBytes()).isEqualTo(20);
    assertThat(queue.takeFlush()).isEqualTo(new Flush(logs.get(2), 10));
  }

  @Test
  void raisesThePriorityOfALogThatHasCaughtUp() {
    queue.addCatchUpLog(logs.get(0), 10);
    queue.addCatchUpLog(logs.get(1), 10);
    queue.addLog(logs.get(1));
    assertThat(queue.takeFlush()).isEqualTo(new Flush(logs.get(1), 0));
    assertThat(queue.getCatchUpBytes()).isEqualTo(10);
  }

  @Test
  void givesALogToOneThreadAtATime() {
    queue.addLog(logs.get(0));
    Flush flush = requireNonNull(queue.takeFlush());
    assertThat(queue.addLog(logs.get(0))).isFalse();
    assertThat(queue.takeFlush()).isNull();
    queue.finishFlush(flush);
    assertThat(queue.takeFlush()).isEqualTo(flush);
  }
}
