package io.towline.config.resource;

/**
 * The users of memory whose demand depends on clients. The rest of the heap holds the metadata
 * image and the replicas: see {@link ResourceBudget#METADATA_SHARE_DIVISOR}.
 */
public enum MemoryOwner {
  /** Requests and responses of clients, and decompression. */
  CLIENT_TRAFFIC(4, true),
  /** Requests and responses of the quorum, of heartbeats and of replication. */
  CLUSTER_TRAFFIC(8, true),
  /**
   * The batches that exceed a follower's response size, while they are sent. They take only direct
   * memory. The limit is also that of every append, so that each batch can be replicated.
   */
  LARGE_BATCHES(4, true),

  /** Recent record batches of all data directories. */
  BATCH_CACHE(8, false),
  /** The sequence numbers of idempotent producers in all partitions. */
  PRODUCER_STATE(10, false),
  /** The partitions of fetch sessions. */
  FETCH_SESSIONS(32, false),
  /** Groups and their offsets, and the sessions, partitions and stored state of share groups. */
  GROUP_STATE(8, false),
  /** The batches that the partitions of share groups deliver next. */
  SHARE_READ_AHEAD(64, false),
  /** Transactional ids and the partitions of their open transactions. */
  TRANSACTION_STATE(40, false);

  private final int shareDivisor;
  private final boolean usesDirectMemory;

  MemoryOwner(int shareDivisor, boolean usesDirectMemory) {
    this.shareDivisor = shareDivisor;
    this.usesDirectMemory = usesDirectMemory;
  }

  long computeLimitBytes(long heapBytes, long directBytes) {
    return (usesDirectMemory ? Math.min(heapBytes, directBytes) : heapBytes) / shareDivisor;
  }
}
