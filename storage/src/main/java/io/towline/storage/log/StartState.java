package io.towline.storage.log;

import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.wal.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state that follows from the records below a log's start offset. No replay can restore it, so
 * it precedes their removal in the write-ahead log, and the next checkpoint moves it to a file. Its
 * content is the int64 start offset, then the state. See
 * journal/decisions/replication/producer-state.md.
 */
public final class StartState {
  private static final String FILE_NAME = "towline-start-state";

  private final PartitionLog log;

  // Guarded by the log's monitor.
  private @Nullable ByteBuffer unwrittenContent;
  private long savedOffset;

  StartState(PartitionLog log) {
    this.log = log;
  }

  /** The caller holds the log's monitor until the log starts at {@code startOffset}. */
  public void saveState(long startOffset, byte[] state) {
    if (state.length > 0) {
      var content =
          ByteBuffer.allocate(Long.BYTES + state.length).putLong(startOffset).put(state).flip();
      unwrittenContent = content.duplicate();
      savedOffset = startOffset;
      log.addWalEntry(
          new WalEntry.Append(log.identity.logId(), WalEntry.START_STATE_VERSION, content), null);
    } else {
      savedOffset = 0;
    }
  }

  /** Returns the start offset of the last saved state, or 0. Requires the log's monitor. */
  long getSavedOffset() {
    return savedOffset;
  }

  /**
   * Returns false if the checkpoint shows a state at the start offset, but the recovery has found
   * neither that nor a later one.
   */
  public boolean verifyRecovery(long checkpointOffset) throws IOException {
    if (checkpointOffset == 0 || checkpointOffset != log.getStartOffset()) {
      return true;
    }
    if (log.getRecoveredState().isEmpty()) {
      return ConvertedStartState.loadFile(log).isPresent();
    }
    synchronized (log) {
      savedOffset = checkpointOffset;
    }
    return true;
  }

  /** Adopts {@code content} from the write-ahead log, if it belongs to the log's start offset. */
  public void restoreContent(ByteBuffer content) {
    synchronized (log) {
      if (content.getLong(content.position()) == log.getStartOffset()) {
        unwrittenContent = content;
        savedOffset = log.getStartOffset();
      }
    }
  }

  /** Updates the file without a sync, and returns whether it changed. Requires the write lock. */
  boolean writeFile() throws IOException {
    ByteBuffer content;
    synchronized (log) {
      if (unwrittenContent == null) {
        return false;
      }
      content = unwrittenContent;
      unwrittenContent = null;
    }
    log.writeLoggedFile(
        log.directory.resolve(FILE_NAME),
        ChecksummedFile.encode(writer -> writer.writeRaw(content)));
    return true;
  }

  /** Returns the state in the file, if it belongs to the log's start offset. */
  public Optional<StateSnapshot> loadFile() throws IOException {
    Disk disk = log.files.getDisk();
    Path path = log.directory.resolve(FILE_NAME);
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    var reader = ChecksummedFile.read(disk, path).orElse(null);
    if (reader == null || reader.readLong() != log.getStartOffset()) {
      return Optional.empty();
    }
    var state = new byte[reader.remaining()];
    reader.readSlice(state.length).get(state);
    return Optional.of(new StateSnapshot(log.getStartOffset(), state));
  }
}
