package io.towline.storage.log;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.wal.WalEntry;
import java.nio.ByteBuffer;

/**
 * The {@link MatchedEpoch} of a {@link PartitionLog}. The write-ahead log orders it after the
 * truncation that made the log match, and before the records of that leader.
 */
public final class MatchedEpochState {
  private final PartitionLog log;

  // Written inside the log's monitor.
  private volatile MatchedEpoch value = MatchedEpoch.UNKNOWN;
  private volatile int pendingWriteCount;

  MatchedEpochState(PartitionLog log) {
    this.log = log;
  }

  public MatchedEpoch getValue() {
    return value;
  }

  /** Whether every saved epoch survives a power loss. */
  public boolean isDurable() {
    return pendingWriteCount == 0;
  }

  /**
   * Adds {@code newValue} to the next commit if it differs. {@link
   * LogStateProvider#handleDurableOffset} follows that commit.
   */
  public void saveValue(MatchedEpoch newValue) {
    if (newValue.equals(value)) {
      return;
    }
    synchronized (log) {
      // No commit waits for the end of lacksFirstFetch, since an outdated flag is safe.
      boolean isAwaited = newValue.encodeValue() != value.encodeValue();
      value = newValue;
      pendingWriteCount = pendingWriteCount + (isAwaited ? 1 : 0);
      var content = ByteBuffer.allocate(Long.BYTES).putLong(0, newValue.encodeStoredValue());
      log.addWalEntry(
          new WalEntry.Append(log.identity.logId(), WalEntry.MATCHED_EPOCH_VERSION, content),
          isAwaited ? this::completeWrite : () -> {});
    }
  }

  /** Sets the value that a recovery finds, without a write. */
  public void restoreValue(MatchedEpoch recoveredValue) {
    synchronized (log) {
      value = recoveredValue;
    }
  }

  private void completeWrite() {
    synchronized (log) {
      pendingWriteCount = pendingWriteCount - 1;
    }
    log.getStateProvider().handleDurableOffset();
  }
}
