package io.towline.storage.log;

/** Who waits for the batches that a log receives, and who is going to read them. */
public enum WriteMode {
  /** Producers wait for them, and consumers read them, so they stay in the page cache. */
  CACHED,

  /** Producers wait for them, but nothing reads them soon, so no cache keeps large ones. */
  UNCACHED,

  /** The same, but they are committed already, so their syncs yield to all others. */
  CATCH_UP
}
