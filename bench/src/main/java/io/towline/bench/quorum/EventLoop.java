package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.HdrHistogram.Recorder;

/** One thread that owns a selector, timers and a pool of receive buffers. */
final class EventLoop {
  private record Timer(long deadlineNanos, Runnable task) {}

  /** Fits a fetch response with 1 MiB of records. */
  static final int BUFFER_SIZE_BYTES = (1 << 20) + (1 << 14);

  private static final int TIMEOUT_SCAN_INTERVAL_MS = 50;
  private static final long TASK_SLICE_NANOS = 200_000;

  /** Bound while an urgent task runs. */
  private static final ScopedValue<Boolean> IS_URGENT = ScopedValue.newInstance();

  final Selector selector;
  final Recorder lagMicros = new Recorder(2);
  final LongAdder receivedBytes = new LongAdder();
  private final Checks checks;
  private final Thread thread;
  private final Queue<Runnable> urgentTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> backgroundTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNanos));
  private final Map<Integer, ArrayDeque<ByteBuffer>> buffersByCapacity = new HashMap<>();

  /** Set before the last look at the queues, so that only a loop that may block is woken. */
  private volatile boolean mayBlock;

  EventLoop(String name, Checks checks) {
    this.checks = checks;
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::runLoop);
    execute(this::expireRequests);
    thread.start();
  }

  /** Queues {@code task} from any thread. */
  void execute(Runnable task) {
    enqueue(IS_URGENT.isBound() ? urgentTasks : tasks, task);
  }

  /**
   * Queues {@code task} ahead of other tasks and of socket events. So are the tasks that it queues,
   * on any loop, which keeps a probe from waiting for the generator's work on a burst.
   */
  void executeUrgently(Runnable task) {
    enqueue(urgentTasks, task);
  }

  /**
   * Queues {@code task} from another thread, to run only when no task from execute() is waiting.
   */
  void executeInBackground(Runnable task) {
    enqueue(backgroundTasks, task);
  }

  /** Runs {@code task} on this loop and blocks the calling thread, which must be another one. */
  <T> T call(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, this::execute).join();
  }

  /** Runs {@code task} on this loop and blocks the calling thread until it has returned. */
  void run(Runnable task) {
    CompletableFuture.runAsync(task, this::execute).join();
  }

  void schedule(long delayMs, Runnable task) {
    timers.add(new Timer(System.nanoTime() + delayMs * 1_000_000, task));
  }

  void sampleLag() {
    long queuedNanos = System.nanoTime();
    execute(() -> lagMicros.recordValue((System.nanoTime() - queuedNanos) / 1000));
  }

  long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
  }

  ByteBuffer acquireBuffer(int sizeBytes) {
    int capacity = Math.ceilDiv(sizeBytes, BUFFER_SIZE_BYTES) * BUFFER_SIZE_BYTES;
    ByteBuffer buffer = buffersByCapacity.computeIfAbsent(capacity, _ -> new ArrayDeque<>()).poll();
    return buffer == null ? ByteBuffer.allocateDirect(capacity) : buffer.clear();
  }

  void releaseBuffer(ByteBuffer buffer) {
    requireNonNull(buffersByCapacity.get(buffer.capacity())).push(buffer);
  }

  private void enqueue(Queue<Runnable> queue, Runnable task) {
    queue.add(task);
    if (mayBlock) {
      selector.wakeup();
    }
  }

  private void expireRequests() {
    schedule(TIMEOUT_SCAN_INTERVAL_MS, this::expireRequests);
    long nowNanos = System.nanoTime();
    for (var key : List.copyOf(selector.keys())) {
      ((Connection) key.attachment()).failIfExpired(nowNanos);
    }
  }

  private void runLoop() {
    while (true) {
      try {
        runIteration();
      } catch (IOException | RuntimeException | Error e) {
        e.printStackTrace(System.err);
        checks.reportViolation("Generator thread %s failed: %s".formatted(thread.getName(), e));
      }
    }
  }

  private boolean hasTasks() {
    return !urgentTasks.isEmpty() || !tasks.isEmpty() || !backgroundTasks.isEmpty();
  }

  private void runIteration() throws IOException {
    long startNanos = System.nanoTime();
    while (!timers.isEmpty() && timers.element().deadlineNanos() <= startNanos) {
      timers.remove().task().run();
    }
    // The time slice keeps a long task queue from delaying socket reads.
    while (hasTasks() && System.nanoTime() - startNanos < TASK_SLICE_NANOS) {
      if (urgentTasks.isEmpty()) {
        (tasks.isEmpty() ? backgroundTasks : tasks).remove().run();
      }
      runUrgentTasks();
    }
    mayBlock = true;
    if (hasTasks()) {
      mayBlock = false;
      selector.selectNow(this::handleReady);
    } else {
      long delayMs = Math.ceilDiv(timers.element().deadlineNanos() - System.nanoTime(), 1_000_000);
      selector.select(this::handleReady, Math.max(1, delayMs));
      mayBlock = false;
    }
  }

  private void handleReady(SelectionKey key) {
    mayBlock = false;
    ((Connection) key.attachment()).handleReady(key);
    runUrgentTasks();
  }

  private void runUrgentTasks() {
    while (!urgentTasks.isEmpty()) {
      ScopedValue.where(IS_URGENT, true).run(urgentTasks.remove());
    }
  }
}
