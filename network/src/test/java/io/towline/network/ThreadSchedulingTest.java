package io.towline.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
  private static final int SCHED_BATCH = 3;

  /** The index of the policy among the fields of {@code stat} that follow the thread's name. */
  private static final int POLICY_FIELD_INDEX = 38;

  @Test
  void policyAppliesToTheCallingThreadOnly() throws ExecutionException, InterruptedException {
    int initialPolicy = callInNewThread(ThreadSchedulingTest::readPolicy);

    int bulkPolicy =
        callInNewThread(() -> {
          ThreadScheduling.createBulk(20).applyToCurrentThread();
          ThreadScheduling.INHERITED.applyToCurrentThread();
          return readPolicy();
        });

    assertThat(bulkPolicy).isEqualTo(SCHED_BATCH);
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
