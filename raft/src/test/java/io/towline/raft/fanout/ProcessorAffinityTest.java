package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ProcessorAffinityTest {
  @Test
  void restrictsTheCallingThreadOnly() throws ExecutionException, InterruptedException {
    List<Integer> initial = ProcessorAffinity.getProcessors();
    List<Integer> last = List.of(initial.getLast());

    try (var executor = Executors.newSingleThreadExecutor()) {
      executor.execute(() -> ProcessorAffinity.setCurrentThreadProcessors(last));
      assertThat(executor.submit(ProcessorAffinity::getProcessors).get()).isEqualTo(last);
    }

    assertThat(ProcessorAffinity.getProcessors()).isEqualTo(initial);
  }
}
