package io.towline.controller;

import io.towline.controller.balance.load.BackgroundWork;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs the balancer's computations, one at a time. A full queue fails further ones. */
final class BackgroundThread implements BackgroundWork, AutoCloseable {
  private static final int MAX_QUEUE_LENGTH = 32;

  private final Executor controllerThread;
  private final ThreadPoolExecutor executor =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUE_LENGTH),
          Thread.ofPlatform().name("balancer").daemon().factory());

  BackgroundThread(Executor controllerThread) {
    this.controllerThread = controllerThread;
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<T> computation) {
    try {
      return CompletableFuture.supplyAsync(computation, executor)
          .whenCompleteAsync((_, _) -> {}, controllerThread);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
