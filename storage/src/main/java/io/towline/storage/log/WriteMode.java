package io.towline.storage.log;

/** Who waits for the batches that a log receives, and who is going to read them. */
public enum WriteMode {
  /** Producers wait for them, and consumers read them, so they stay in the page cache. */
  CACHED,

  /** Producers wait for them, but they are read only after a change of leader. */
  UNCACHED,

  /** They are committed already. Their syncs yield to all others, and no cache keeps them. */
  CATCH_UP
}
