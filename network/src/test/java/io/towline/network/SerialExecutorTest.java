package io.towline.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/**
 * Lincheck's model checker runs each scenario under many interleavings, and reports a lost wake-up
 * as a deadlock. Scenarios use JUnit's assertions, which give it less code to instrument.
 */
class SerialExecutorTest {
  private static final int INTERLEAVING_COUNT = 1_000;

  @Test
  void concurrentTasksRunOnceAndInEachSubmittersOrder() {
    checkInterleavings((executor, recorder) -> {
      new Thread(() -> executor.submit("other")).start();
      executor.submit("first");
      executor.submit("second");
      recorder.waitForTaskCount(3);
      executor.close();

      assertTrue(recorder.tasks.remove("other"));
      assertEquals(List.of("first", "second"), recorder.tasks);
    });
  }

  @Test
  void closeWaitsForQueuedTasksAndDiscardsLaterOnes() {
    checkInterleavings((executor, recorder) -> {
      executor.submit("queued");
      executor.close();
      executor.submit("late");

      assertEquals(List.of("queued"), recorder.tasks);
    });
  }

  @Test
  void noTaskFollowsTheLastTask() {
    checkLastTask(executor -> executor.closeAfter("last"));
  }

  @Test
  void modelCheckerFindsATaskBetweenSubmitAndClose() {
    assertThatThrownBy(() ->
            checkLastTask(executor -> {
              executor.submit("last");
              executor.close();
            }))
        .hasMessageContaining("expected: <last> but was: <other>");
  }

  @Test
  void handlerIsCalledAfterItsTimeoutWithoutATask() throws InterruptedException {
    var remainingCalls = new CountDownLatch(3);
    try (var _ =
        startExecutor(_ -> {
          remainingCalls.countDown();
          return 1;
        })) {
      assertThat(remainingCalls.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void handlerFailureIsUncaughtAndNoLaterTaskRuns() {
    var previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    var fatalError = new CompletableFuture<Throwable>();
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> fatalError.complete(error));
    var failure = new IllegalStateException("violated invariant");
    var executedTasks = new ArrayList<String>();
    try (var executor =
        new SerialExecutor<String>(
            "serial",
            tasks -> {
              executedTasks.addAll(tasks);
              throw failure;
            })) {
      executor.submit("failing");
      executor.start();
      assertThat(fatalError.join()).isSameAs(failure);
      executor.submit("late");
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
    assertThat(executedTasks).containsExactly("failing");
  }

  /** Checks that the task "last" of {@code closer} runs last, despite a concurrent submission. */
  private static void checkLastTask(Consumer<SerialExecutor<String>> closer) {
    checkInterleavings((executor, recorder) -> {
      new Thread(() -> executor.submit("other")).start();
      closer.accept(executor);

      assertEquals("last", recorder.tasks.getLast());
    });
  }

  private static void checkInterleavings(
      BiConsumer<SerialExecutor<String>, TaskRecorder> scenario) {
    Lincheck.runConcurrentTest(
        INTERLEAVING_COUNT,
        () -> {
          var recorder = new TaskRecorder();
          scenario.accept(startExecutor(recorder), recorder);
        });
  }

  private static SerialExecutor<String> startExecutor(SerialExecutor.BatchHandler<String> handler) {
    var executor = new SerialExecutor<>("serial", handler);
    executor.start();
    return executor;
  }

  private static final class TaskRecorder implements SerialExecutor.BatchHandler<String> {
    final List<String> tasks = new ArrayList<>();

    @Override
    public synchronized long executeBatch(List<String> batch) {
      tasks.addAll(batch);
      notifyAll();
      return SerialExecutor.NO_TIMEOUT;
    }

    synchronized void waitForTaskCount(int expectedCount) {
      try {
        while (tasks.size() < expectedCount) {
          wait();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }
  }
}
