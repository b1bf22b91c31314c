package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Operation;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.MonotonicClock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ControllerThreadTest {
  private static final int EPOCH = 1;

  private final MetadataImage image = new ControllerFixture().getImage();
  private final ExecutorService commitThread = Executors.newSingleThreadExecutor();
  private final ControllerEngine engine =
      new ControllerEngine(
          new Config("test.properties", Map.of("metadata.max.idle.interval.ms", "0")),
          new CommittingLog(),
          (_, _) -> {},
          new SplittableRandom(1));
  private final ControllerThread thread = new ControllerThread(engine);

  // Not thread-safe, so concurrent calls into the engine would lose elements.
  private final List<Operation> executed = new ArrayList<>();
  private final List<Operation> completed = new ArrayList<>();

  @BeforeEach
  void activateEngine() {
    engine.activate(EPOCH, image, ControllerThread.readClocks(), _ -> {});
    thread.start();
  }

  @AfterEach
  void stopThreads() {
    thread.close();
    commitThread.close();
  }

  @Test
  void requestsOfManyThreadsCompleteOnceAndInTheOrderOfExecution() {
    try (var clients = Executors.newFixedThreadPool(4)) {
      IntStream.range(0, 2_000)
          .mapToObj(index -> CompletableFuture.runAsync(() -> sendAfterPause(index), clients))
          .toList()
          .forEach(CompletableFuture::join);
    }
    thread.close();

    assertThat(completed).hasSize(2_000).isEqualTo(executed);
  }

  @Test
  void operationsExecuteOnlyOnTheControllerThread() {
    assertThat(IntStream.range(0, 200).mapToObj(this::sendAfterPause))
        .extracting(Thread::getName)
        .containsOnly("controller");
  }

  @Test
  void exceptionInACommitIsFatalAndStopsTheEngine() {
    var previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    var fatalError = new CompletableFuture<Throwable>();
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> fatalError.complete(error));
    try {
      sendAfterPause(0);
      var failure = new IllegalStateException("violated invariant");
      thread.execute(() -> {
        throw failure;
      });
      assertThat(fatalError.join()).isSameAs(failure);

      thread.execute(() -> executed.add(new TestOperation(true)));
      thread.close();
      assertThat(executed).hasSize(1);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }
  }

  /** Completes a write, or a read if {@code index} is odd, and returns the executing thread. */
  private Thread sendAfterPause(int index) {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2_000_000));
    var operation = new TestOperation(index % 2 == 0);
    thread.execute(() -> engine.submit(operation, MonotonicClock.getMs()));
    operation.result.join();
    return operation.executingThread.join();
  }

  private final class TestOperation implements Operation {
    final CompletableFuture<Thread> executingThread = new CompletableFuture<>();
    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final boolean isWrite;

    TestOperation(boolean isWrite) {
      this.isWrite = isWrite;
    }

    @Override
    public Priority getPriority() {
      return Priority.NORMAL;
    }

    @Override
    public int getTimeoutMs() {
      return 0;
    }

    @Override
    public void execute(ChangeSet changes) {
      executed.add(this);
      executingThread.complete(Thread.currentThread());
      if (isWrite) {
        changes.append(new NoOpRecord());
      }
    }

    @Override
    public void complete(int epoch) {
      completed.add(this);
      result.complete(null);
    }

    @Override
    public void fail(ErrorCode error, String message) {
      result.completeExceptionally(new AssertionError(error + ": " + message));
    }
  }

  /** Commits each batch at once, from another thread. */
  private final class CommittingLog extends ManualLog {
    private long endOffset = image.endOffset();

    @Override
    public void append(int epoch, ByteBuffer batch) {
      endOffset += RecordBatch.wrap(batch).recordCount();
      long batchEndOffset = endOffset;
      commitThread.execute(() ->
          thread.execute(
              () -> engine.handleBatchCommit(epoch, batchEndOffset, MonotonicClock.getMs())));
    }
  }
}
