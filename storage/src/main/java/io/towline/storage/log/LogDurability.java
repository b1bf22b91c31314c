package io.towline.storage.log;

import io.towline.storage.Revision;

/**
 * Tracks which changes of a {@link PartitionLog} are durable, and whether it bypasses the
 * write-ahead log. The log's monitor guards it.
 */
final class LogDurability {
  private final PartitionLog log;
  private boolean isBypassing;
  private long durableBytes;
  private long durableVersion;

  LogDurability(PartitionLog log) {
    this.log = log;
  }

  boolean isBypassing() {
    return isBypassing;
  }

  long getDurableVersion() {
    return durableVersion;
  }

  /** Notes that a recovery has made the log's current state durable. */
  void markRecovered() {
    durableVersion = log.version;
  }

  /** Starts to bypass if enough bytes await a sync once {@code expectedBytes} are appended. */
  void updateBypassing(LogOwner owner, long expectedBytes) {
    isBypassing |= log.appendedBytes + expectedBytes - durableBytes >= owner.getBypassBytes();
  }

  /** Returns what to run once the log's current state is durable. */
  Runnable createCompletion() {
    return createCompletion(log.version, log.getEndOffset(), log.appendedBytes);
  }

  /**
   * Notes that the segments hold {@code revision}, and returns what to run once that fact is
   * durable.
   */
  Runnable recordFlush(Revision revision) {
    boolean isOutdated = revision.version() < log.version;
    isBypassing &= isOutdated;
    return createCompletion(
        revision.version(), revision.endOffset(), isOutdated ? durableBytes : log.appendedBytes);
  }

  private Runnable createCompletion(long version, long endOffset, long completedBytes) {
    return () -> {
      synchronized (log) {
        durableBytes = Math.max(durableBytes, completedBytes);
        durableVersion = Math.max(durableVersion, version);
        // After a truncation the offset may denote other records. That change completes separately.
        if (version < log.lastRemovalVersion || endOffset <= log.durableEndOffset) {
          return;
        }
        log.durableEndOffset = endOffset;
      }
      log.getStateProvider().handleDurableOffset();
    };
  }
}
