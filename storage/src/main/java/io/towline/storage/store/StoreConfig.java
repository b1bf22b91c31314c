package io.towline.storage.store;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.storage.StorageSettings;
import io.towline.storage.compaction.CompactionPermits;
import java.util.concurrent.TimeUnit;

/** The values of {@link StorageSettings} for one {@link LogStore}. */
public record StoreConfig(
    int checkpointBytes,
    int bypassBytes,
    int cacheBytes,
    int maxOpenFileCount,
    int threadCount,
    long retentionIntervalMs,
    boolean isCompactionEnabled,
    long compactionIntervalMs,
    long compactionBufferBytes,
    long commitIntervalNanos,
    long reserveBytes,
    MemoryPool cachePool,
    CompactionPermits compactionPermits) {
  /** Returns the settings without regard to the limits of the process. */
  public static StoreConfig from(Config config) {
    return from(config, new ResourceBudget(Long.MAX_VALUE, Long.MAX_VALUE, Integer.MAX_VALUE), 1);
  }

  /**
   * Divides the cache and the file descriptors of {@code budget} among {@code directoryCount}
   * stores, which must share the result.
   */
  public static StoreConfig from(Config config, ResourceBudget budget, int directoryCount) {
    MemoryPool pool = budget.getPool(MemoryOwner.BATCH_CACHE);
    // A recovery holds the position of each entry of the write-ahead log in memory.
    int checkpointBytes =
        limitDefault(config, StorageSettings.WAL_CHECKPOINT_BYTES, pool.getLimitBytes());
    int cacheBytes =
        limitDefault(config, StorageSettings.CACHE_BYTES, pool.getLimitBytes() / directoryCount);
    pool.setLimitBytes((long) cacheBytes * directoryCount);
    long fileCount = (long) config.get(StorageSettings.MAX_OPEN_FILES) * directoryCount;
    return new StoreConfig(
        checkpointBytes,
        config.get(StorageSettings.WAL_BYPASS_BYTES),
        cacheBytes,
        Math.max(1, budget.reserveSegmentDescriptors(fileCount) / directoryCount),
        config.get(StorageSettings.SYNC_THREADS),
        config.get(StorageSettings.RETENTION_CHECK_INTERVAL_MS),
        config.get(StorageSettings.CLEANER_ENABLE),
        config.get(StorageSettings.CLEANER_BACKOFF_MS),
        config.get(StorageSettings.CLEANER_BUFFER_BYTES),
        TimeUnit.MICROSECONDS.toNanos(config.get(StorageSettings.WAL_COMMIT_INTERVAL_US)),
        config.get(StorageSettings.RESERVE_BYTES),
        pool,
        CompactionPermits.createForHeap(
            budget.getHeapBytes(), config.get(StorageSettings.CLEANER_BUFFER_BYTES)));
  }

  private static int limitDefault(Config config, Setting<Integer> setting, long maxBytes) {
    return config.isSet(setting)
        ? config.get(setting)
        : (int) Math.min(config.get(setting), maxBytes);
  }
}
