package io.towline.controller;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.Instants;
import io.towline.network.SerialExecutor;
import io.towline.raft.MonotonicClock;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** Runs the engine and the events that other threads pass to it. */
final class ControllerThread implements Executor, AutoCloseable {
  private static final long MAX_POLL_INTERVAL_MS = 1_000;

  /**
   * A connection has a limited number of requests here, so the connection limit bounds the queue.
   */
  private final SerialExecutor<Runnable> executor =
      new SerialExecutor<>("controller", this::runEventsAndPoll);

  private final ControllerEngine engine;
  private final LongAdder busyNanos = new LongAdder();
  private final Recorder processingTimeMicros = new Recorder(2);

  ControllerThread(ControllerEngine engine) {
    this.engine = engine;
  }

  static Instants readClocks() {
    return new Instants(MonotonicClock.getMs(), System.currentTimeMillis());
  }

  void start() {
    executor.start();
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
    executor.submit(event);
  }

  /** Fails the unfinished operations and stops the thread. */
  @Override
  public void close() {
    executor.closeAfter(engine::stop);
  }

  /** Returns the time until the next poll in milliseconds. */
  private long runEventsAndPoll(List<Runnable> events) {
    long startNanos = System.nanoTime();
    events.forEach(Runnable::run);
    Instants time = readClocks();
    long nextPollMs = Math.min(engine.poll(time), time.monotonicMs() + MAX_POLL_INTERVAL_MS);
    long elapsedNanos = System.nanoTime() - startNanos;
    busyNanos.add(elapsedNanos);
    processingTimeMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(elapsedNanos));
    return nextPollMs - time.monotonicMs();
  }
}
