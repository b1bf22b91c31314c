package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.config.concurrent.Scheduler;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.simulator.quorum.ReplicaHost;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** One thread of a simulated process. Its tasks run in order, also across a pause. */
final class ProcessThread implements Scheduler {
  private final ReplicaHost host;
  private final SimulatedProcess process;
  private final UncaughtFailures failures;
  private final Runnable idleListener;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private boolean isDrainScheduled;

  /** Creates a thread that calls {@code idleListener} whenever it has run out of tasks. */
  ProcessThread(ReplicaHost host, UncaughtFailures failures, Runnable idleListener) {
    this.host = host;
    this.failures = failures;
    this.idleListener = idleListener;
    process = host.getProcess();
  }

  @Override
  public long getNowMs() {
    return process.getMachine().getScheduler().getNowMs();
  }

  @Override
  public long getWallClockMs() {
    return process.getMachine().getWallClockMs();
  }

  @Override
  public boolean tryExecute(Runnable task) {
    tasks.add(task);
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      RandomGenerator random = process.getMachine().getScheduler().getRandom();
      // Now and then the thread is slow to wake, so that other threads overtake it.
      process.scheduleUs(random.nextInt(random.nextInt(50) == 0 ? 20_000 : 100), this::drainTasks);
    }
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var isCancelled = new AtomicBoolean();
    Runnable cancellable =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    process.scheduleMs(delayMs, () -> execute(cancellable));
    return () -> isCancelled.set(true);
  }

  private void drainTasks() {
    try {
      while (!tasks.isEmpty() && process.isAlive()) {
        tasks.remove().run();
        failures.rethrow();
      }
      isDrainScheduled = false;
      if (process.isAlive()) {
        idleListener.run();
      }
    } catch (UncheckedIOException e) {
      host.getNode().halt(requireNonNull(e.getCause()));
    }
  }
}
