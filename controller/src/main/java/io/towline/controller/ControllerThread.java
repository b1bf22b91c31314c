package io.towline.controller;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.Instants;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** Runs the engine and the events that other threads hand to it. */
final class ControllerThread implements Executor, AutoCloseable {
  private static final int CHUNK_SIZE = 1_024;
  private static final long MAX_PARK_MS = 1_000;

  /** A connection has one request here at most, so the connection limit bounds this queue. */
  private final MpscUnboundedArrayQueue<Runnable> events =
      new MpscUnboundedArrayQueue<>(CHUNK_SIZE);

  private final ControllerEngine engine;
  private final Thread thread =
      Thread.ofPlatform().name("controller").daemon().unstarted(this::runLoop);
  private final LongAdder busyNanos = new LongAdder();
  private final Recorder processingTimeMicros = new Recorder(2);
  private volatile boolean isClosed;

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

  private void runLoop() {
    while (!isClosed) {
      long startNanos = System.nanoTime();
      events.drain(Runnable::run, CHUNK_SIZE);
      Instants time = readClocks();
      long nextPollMs = Math.min(engine.poll(time), time.monotonicMs() + MAX_PARK_MS);
      long durationNanos = System.nanoTime() - startNanos;
      busyNanos.add(durationNanos);
      processingTimeMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(durationNanos));
      if (events.isEmpty()) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(nextPollMs - time.monotonicMs()));
      }
    }
    engine.deactivate();
  }
}
