package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.wal.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Keeps the {@link RemotePrefix} of one log. A change precedes the removal of local records in the
 * write-ahead log, and the next checkpoint moves it to a file. Thread-safe.
 */
public final class RemotePrefixState {
  private final PartitionLog log;
  private volatile RemotePrefix prefix = RemotePrefix.NONE;

  // Guarded by the log's monitor.
  private boolean isUnwritten;
  private long changeCount;
  private long durableChangeCount;

  RemotePrefixState(PartitionLog log) {
    this.log = log;
  }

  /** Returns {@link RemotePrefix#NONE} unless the log has records below its local start offset. */
  public RemotePrefix getPrefix() {
    // The local start offset is read first, because it changes last.
    long localStartOffset = log.getStartOffset();
    RemotePrefix current = prefix;
    return current.precedesOffset(localStartOffset) ? current : RemotePrefix.NONE;
  }

  long getLogStartOffset() {
    long localStartOffset = log.getStartOffset();
    RemotePrefix current = prefix;
    return current.precedesOffset(localStartOffset) ? current.startOffset() : localStartOffset;
  }

  EpochCache getEpochHistory() {
    if (prefix.endOffset() == 0) {
      return log.getEpochs();
    }
    synchronized (log) {
      EpochCache history = getPrefix().epochs().truncateFromEnd(log.getStartOffset());
      for (EpochCache.Entry entry : log.getEpochs().entries()) {
        // After an unclean election, the next fetch removes a prefix from the other lineage.
        history =
            entry.epoch() < history.getLastEpoch()
                ? history
                : history.assign(entry.epoch(), entry.startOffset());
      }
      return history;
    }
  }

  /** Call it before the local start offset moves to the end of {@code newPrefix}. */
  public void savePrefix(RemotePrefix newPrefix) {
    synchronized (log) {
      if (newPrefix.endOffset() == 0 && prefix.endOffset() == 0) {
        return;
      }
      prefix = newPrefix;
      isUnwritten = true;
      long count = ++changeCount;
      var writer = new WireWriter();
      newPrefix.writeTo(writer);
      log.addWalEntry(
          new WalEntry.Append(
              log.identity.logId(), WalEntry.REMOTE_PREFIX_VERSION, writer.toBuffer()),
          () -> {
            synchronized (log) {
              durableChangeCount = Math.max(durableChangeCount, count);
            }
          });
    }
  }

  public void savePrefixIfChanged(RemotePrefix newPrefix) {
    if (!newPrefix.equals(prefix)) {
      savePrefix(newPrefix);
    }
  }

  public long getChangeCount() {
    synchronized (log) {
      return changeCount;
    }
  }

  public long getDurableChangeCount() {
    synchronized (log) {
      return durableChangeCount;
    }
  }

  /** Adopts {@code content} from the write-ahead log. */
  public void restoreContent(ByteBuffer content) {
    synchronized (log) {
      prefix = RemotePrefix.readFrom(new WireReader(content));
      isUnwritten = true;
    }
  }

  /** Updates the file without a sync, and returns whether it changed. Requires the write lock. */
  boolean writeFile() throws IOException {
    RemotePrefix written;
    synchronized (log) {
      if (!isUnwritten) {
        return false;
      }
      isUnwritten = false;
      written = prefix;
    }
    log.writeLoggedFile(RemotePrefix.getPath(log.directory), written.encodeFile());
    return true;
  }

  /**
   * Reads the file, or takes the checkpoint's {@code copy} if that is missing or damaged. Without
   * either, this replica would raise the start offset, and as the leader delete the remote records.
   */
  public void loadFile(RemotePrefix copy) throws IOException {
    Disk disk = log.files.getDisk();
    Path path = RemotePrefix.getPath(log.directory);
    boolean exists = disk.exists(path);
    Optional<WireReader> content = exists ? ChecksummedFile.read(disk, path) : Optional.empty();
    if (exists && content.isEmpty() && copy.equals(RemotePrefix.NONE)) {
      throw new IOException(
          "%s is damaged. Move %s out of log.dirs, so that the replica is fetched from its leader"
              .formatted(path, log.directory));
    }
    synchronized (log) {
      prefix = content.map(RemotePrefix::readFrom).orElse(copy);
      isUnwritten = content.isEmpty() && !copy.equals(RemotePrefix.NONE);
    }
  }
}
