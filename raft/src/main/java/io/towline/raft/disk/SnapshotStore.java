package io.towline.raft.disk;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Records;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.SnapshotHeaderRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.VoterHistory;
import io.towline.storage.CorruptLogException;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The complete snapshots of one replica. Thread-safe: reads take no lock, so a network thread never
 * waits for a writer's sync.
 */
public final class SnapshotStore implements Closeable {
  /** A download whose next chunk is requested within this time keeps its snapshot. */
  private static final long PIN_MS = 10_000;

  private static final long VERIFICATION_INTERVAL_MS = 10_000;

  /** One open snapshot. */
  static final class Entry {
    final SnapshotFile description;
    final DiskFile file;
    final ByteBuffer firstBatch;
    final long lastTimestampMs;
    private volatile long pinnedUntilMs;
    private volatile long verifiedUntilMs = Long.MIN_VALUE;

    private Entry(LogPosition id, DiskFile file) throws IOException {
      this.file = file;
      description = new SnapshotFile(id, file.getSize());
      RecordBatch batch = SnapshotReader.readFirstBatch(file);
      firstBatch = batch.toBuffer();
      lastTimestampMs =
          ((SnapshotHeaderRecord) ControlRecords.readBatch(batch).getFirst())
              .lastContainedLogTimestamp();
    }

    LogPosition id() {
      return description.id();
    }

    boolean isPinned(long wallClockMs) {
      return wallClockMs < pinnedUntilMs;
    }
  }

  private final Disk disk;
  private final Path partitionDirectory;
  private final List<Entry> entries = new CopyOnWriteArrayList<>();

  SnapshotStore(Disk disk, Path partitionDirectory) {
    this.disk = disk;
    this.partitionDirectory = partitionDirectory;
  }

  /**
   * Durably writes a snapshot of committed state, unless a later one exists by then. One thread at
   * a time may call it.
   *
   * @param voterHistory any history that includes the records below the snapshot's end
   * @param listener told of the snapshot before retention can act on it; must not block
   */
  public void write(
      LogPosition id,
      long lastTimestampMs,
      VoterHistory voterHistory,
      Iterator<ByteBuffer> dataBatches,
      Consumer<SnapshotFile> listener)
      throws IOException {
    if (!isAfterLatest(id)) {
      return;
    }
    VoterHistory voters = voterHistory.truncateTo(id.endOffset());
    List<ControlRecord> voterRecords =
        voters.kraftVersion() == 0
            ? List.of()
            : VoterRecords.createDynamicRecords(voters.voterSet());
    try (var snapshot = new PartialSnapshot(disk, partitionDirectory, id, "local")) {
      snapshot.appendContent(lastTimestampMs, voterRecords, dataBatches);
      synchronized (this) {
        if (isAfterLatest(id)) {
          snapshot.publish();
          listener.accept(add(id));
        }
      }
    }
  }

  /**
   * Returns up to {@code maxBytes} for a download, which pins the snapshot; empty if the snapshot
   * was deleted.
   */
  public Records readChunk(LogPosition id, long position, int maxBytes, long wallClockMs)
      throws IOException {
    Entry entry = find(id);
    if (entry == null) {
      return Records.EMPTY;
    }
    pinSnapshot(id, wallClockMs);
    return entry.file.getRegion(
        position, (int) Math.min(maxBytes, entry.description.sizeBytes() - position));
  }

  /** Keeps the snapshot {@code id} from retention until the next chunk of a download is due. */
  public void pinSnapshot(LogPosition id, long wallClockMs) {
    Entry entry = find(id);
    if (entry != null) {
      entry.pinnedUntilMs = wallClockMs + PIN_MS;
    }
  }

  /**
   * Reads the snapshot {@code id}, unless it was deleted or found intact lately.
   *
   * @throws CorruptLogException if it is damaged
   */
  public void verifySnapshot(LogPosition id, long monotonicMs) throws IOException {
    Entry entry = find(id);
    if (entry == null || monotonicMs < entry.verifiedUntilMs) {
      return;
    }
    Path path = MetadataPaths.getSnapshotPath(partitionDirectory, id);
    try {
      SnapshotReader.forEachBatch(disk, path, _ -> {});
    } catch (MalformedInputException e) {
      throw new CorruptLogException(path + ": " + e.getMessage());
    }
    entry.verifiedUntilMs = monotonicMs + VERIFICATION_INTERVAL_MS;
  }

  @Override
  public void close() throws IOException {
    for (Entry entry : entries) {
      entry.file.close();
    }
  }

  /** Returns the snapshots in ascending order. */
  synchronized List<Entry> getEntries() {
    return List.copyOf(entries);
  }

  @Nullable Entry find(LogPosition id) {
    for (Entry entry : entries) {
      if (entry.id().equals(id)) {
        return entry;
      }
    }
    return null;
  }

  /**
   * Opens a published snapshot. The state machine receives a download before it is installed, so it
   * may already have written a later snapshot, or one with this id and other bytes.
   */
  synchronized SnapshotFile add(LogPosition id) throws IOException {
    var entry =
        new Entry(id, disk.openForRead(MetadataPaths.getSnapshotPath(partitionDirectory, id)));
    Entry replaced = find(id);
    entries.add(
        (int) entries.stream().filter(other -> other.id().compareTo(id) < 0).count(), entry);
    if (replaced != null) {
      entries.remove(replaced);
      replaced.file.close();
    }
    return entry.description;
  }

  /** Deletes the snapshots that end below {@code offset}. */
  synchronized void deleteBefore(long offset) throws IOException {
    for (Entry entry : getEntries()) {
      if (entry.id().endOffset() < offset) {
        entries.remove(entry);
        entry.file.close();
        disk.delete(MetadataPaths.getSnapshotPath(partitionDirectory, entry.id()));
      }
    }
  }

  private synchronized boolean isAfterLatest(LogPosition id) {
    return id.endOffset() > (entries.isEmpty() ? 0 : entries.getLast().id().endOffset());
  }
}
