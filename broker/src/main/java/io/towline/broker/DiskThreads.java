package io.towline.broker;

import io.towline.broker.partition.DiskExecutor;
import io.towline.storage.store.LogStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A pool for each log directory, and one for the tasks of no single directory. Thread-safe. */
final class DiskThreads implements DiskExecutor {
  private static final int THREAD_COUNT = 4;

  private final String namePrefix;
  private final ExecutorService commonPool;
  private final Map<LogStore, ExecutorService> directoryPools = new ConcurrentHashMap<>();

  DiskThreads(String namePrefix) {
    this.namePrefix = namePrefix;
    commonPool = createPool(namePrefix);
  }

  /**
   * The queue is bounded by the connections, each of which has one read in progress at most. Tasks
   * that arrive after the shutdown are dropped.
   */
  static ExecutorService createPool(String namePrefix) {
    return new ThreadPoolExecutor(
        THREAD_COUNT,
        THREAD_COUNT,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().daemon().name(namePrefix, 0).factory(),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  @Override
  public void execute(Runnable task) {
    commonPool.execute(task);
  }

  @Override
  public Executor getExecutor(LogStore store) {
    ExecutorService pool = directoryPools.get(store);
    return pool == null ? addPool(store) : pool;
  }

  synchronized void shutdown() {
    commonPool.shutdown();
    directoryPools.values().forEach(ExecutorService::shutdown);
  }

  private synchronized Executor addPool(LogStore store) {
    String name = namePrefix + directoryPools.size() + "-";
    return commonPool.isShutdown()
        ? commonPool
        : directoryPools.computeIfAbsent(store, _ -> createPool(name));
  }
}
