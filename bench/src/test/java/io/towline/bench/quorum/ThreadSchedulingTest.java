package io.towline.bench.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
  private static final int SCHED_FIFO = 1;

  /** The index of the policy among the fields of {@code stat} that follow the thread's name. */
  private static final int POLICY_FIELD_INDEX = 38;

  @Test
  void policyAppliesToTheCallingThreadOnly()
      throws ExecutionException, InterruptedException, IOException {
    assumeTrue(
        new ProcessBuilder("chrt", "--fifo", "1", "true").start().waitFor() == 0,
        "SCHED_FIFO needs CAP_SYS_NICE");
    int initialPolicy = callInNewThread(ThreadSchedulingTest::readPolicy);

    int changedPolicy =
        callInNewThread(() -> {
          ThreadScheduling.REAL_TIME.applyToCurrentThread();
          ThreadScheduling.INHERITED.applyToCurrentThread();
          return readPolicy();
        });

    assertThat(changedPolicy).isEqualTo(SCHED_FIFO);
    assertThat(callInNewThread(ThreadSchedulingTest::readPolicy)).isEqualTo(initialPolicy);
  }

  @Test
  void unknownNameIsRefusedWithTheValidOnes() {
    assertThatThrownBy(() -> ThreadScheduling.parse("fifo")).hasMessageContaining("real_time");
  }

  private static int callInNewThread(Callable<Integer> task)
      throws ExecutionException, InterruptedException {
    try (var executor = Executors.newSingleThreadExecutor()) {
      return executor.submit(task).get();
    }
  }

  private static int readPolicy() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD_INDEX]);
  }
}
