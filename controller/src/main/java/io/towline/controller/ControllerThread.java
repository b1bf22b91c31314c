package io.towline.controller;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.Instants;
import io.towline.network.Futures;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Recorder;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * Runs the engine and the events that other threads hand to it.
 *
 * <p>Waking this thread takes longer than a small change does, so the thread that has such an event
 * runs it itself while the engine is idle. See journal/commit-latency.md.
 */
final class ControllerThread implements Executor, AutoCloseable {
  private static final int CHUNK_SIZE = 1_024;
  private static final long MAX_PARK_MS = 1_000;

  /** Requests that arrive closer together than this go to the thread, where they share batches. */
  private static final long MIN_INLINE_INTERVAL_NANOS = 200_000;

  /** A connection has one request here at most, so the connection limit bounds this queue. */
  private final MpscUnboundedArrayQueue<Runnable> events =
      new MpscUnboundedArrayQueue<>(CHUNK_SIZE);

  private final ControllerEngine engine;
  private final Thread thread =
      Thread.ofPlatform().name("controller").daemon().unstarted(this::runLoop);
  private final LongAdder busyNanos = new LongAdder();
  private final Recorder processingTimeMicros = new Recorder(2);
  private volatile boolean isClosed;

  /**
   * Held while events are taken from the queue and while the engine runs. Guards the fields below.
   */
  private final Lock engineLock = new ReentrantLock();

  private long lastPollNanos = System.nanoTime();
  private long wakeupMs = Long.MIN_VALUE;
  private boolean hasFailed;

  ControllerThread(ControllerEngine engine) {
    this.engine = engine;
  }

  static long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  static Instants readClocks() {
    return new Instants(getMonotonicMs(), System.currentTimeMillis());
  }

  void start() {
    thread.start();
  }

  long getBusyNanos() {
    return busyNanos.sum();
  }

  /** Returns the durations of the loop's iterations. */
  Recorder getProcessingTimeMicros() {
    return processingTimeMicros;
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
    LockSupport.unpark(thread);
  }

  /** Runs {@code submission}, which submits one small operation, and that operation. */
  void executeSmallRequest(Runnable submission) {
    BooleanSupplier action =
        () -> {
          long startNanos = System.nanoTime();
          // A poll at or after the wake-up time would also run the periodic tasks.
          Instants time = readClocks();
          if (startNanos - lastPollNanos < MIN_INLINE_INTERVAL_NANOS
              || time.monotonicMs() >= wakeupMs) {
            return false;
          }
          submission.run();
          if (pollEngine(time, startNanos) < wakeupMs) {
            LockSupport.unpark(thread);
          }
          return true;
        };
    if (!tryInline(action)) {
      execute(submission);
    }
  }

  /** Runs {@code commit}, which completes operations. The caller's thread never executes one. */
  void executeCommit(Runnable commit) {
    BooleanSupplier action =
        () -> {
          commit.run();
          if (!engine.isIdle()) {
            LockSupport.unpark(thread);
          }
          return true;
        };
    if (!tryInline(action)) {
      execute(commit);
    }
  }

  /** Fails the unfinished operations and stops the thread. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    try {
      thread.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the result of {@code action}, or false if the engine has other work. */
  private boolean tryInline(BooleanSupplier action) {
    if (!events.isEmpty() || !engineLock.tryLock()) {
      return false;
    }
    try {
      return !isClosed && !hasFailed && engine.isIdle() && action.getAsBoolean();
    } catch (RuntimeException | Error e) {
      hasFailed = true;
      Futures.reportUncaught(e);
      return true;
    } finally {
      engineLock.unlock();
    }
  }

  private void runLoop() {
    for (long parkMs = runIteration(); parkMs >= 0; parkMs = runIteration()) {
      // Waiting for the lock may have consumed the permit of an event or of close().
      if (events.isEmpty() && !isClosed) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(parkMs));
      }
    }
  }

  /** Returns the time until the next iteration, or -1 if the engine has stopped. */
  private long runIteration() {
    engineLock.lock();
    try {
      if (hasFailed) {
        return -1;
      }
      if (isClosed) {
        engine.stop();
        return -1;
      }
      long startNanos = System.nanoTime();
      events.drain(Runnable::run, CHUNK_SIZE);
      Instants time = readClocks();
      wakeupMs = Math.min(pollEngine(time, startNanos), time.monotonicMs() + MAX_PARK_MS);
      return Math.max(0, wakeupMs - time.monotonicMs());
    } catch (RuntimeException | Error e) {
      hasFailed = true;
      throw e;
    } finally {
      engineLock.unlock();
    }
  }

  /** Returns the time of the next poll. */
  private long pollEngine(Instants time, long startNanos) {
    long nextPollMs = engine.poll(time);
    lastPollNanos = System.nanoTime();
    busyNanos.add(lastPollNanos - startNanos);
    processingTimeMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(lastPollNanos - startNanos));
    return nextPollMs;
  }
}
