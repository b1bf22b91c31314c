package io.towline.storage.store;

import io.towline.config.Config;
import io.towline.storage.StorageSettings;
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
    long commitIntervalNanos) {
  public static StoreConfig from(Config config) {
    return new StoreConfig(
        config.get(StorageSettings.WAL_CHECKPOINT_BYTES),
        config.get(StorageSettings.WAL_BYPASS_BYTES),
        config.get(StorageSettings.CACHE_BYTES),
        config.get(StorageSettings.MAX_OPEN_FILES),
        config.get(StorageSettings.SYNC_THREADS),
        config.get(StorageSettings.RETENTION_CHECK_INTERVAL_MS),
        config.get(StorageSettings.CLEANER_ENABLE),
        config.get(StorageSettings.CLEANER_BACKOFF_MS),
        config.get(StorageSettings.CLEANER_BUFFER_BYTES),
        TimeUnit.MICROSECONDS.toNanos(config.get(StorageSettings.WAL_COMMIT_INTERVAL_US)));
  }
}
