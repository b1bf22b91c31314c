package io.towline.storage.wal;

import io.towline.protocol.WireReader;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the committed entries of a write-ahead log, from a checkpoint's position on. */
public final class WalReader {
  /** Receives each entry, and the position in the file {@code path} at which it ends. */
  public interface EntryConsumer {
    void accept(WalEntry entry, Path path, long endPosition);
  }

  /** The sequence number after the last valid frame. */
  long nextSequence;

  /** Whether a later frame follows an invalid one, which was therefore synced. */
  boolean isDamaged;

  /** Where the valid frames of each file end. */
  private final Map<Path, Long> endPositions = new LinkedHashMap<>();

  private final long salt;
  private final EntryConsumer consumer;

  private WalReader(WalPosition start, EntryConsumer consumer) {
    this.consumer = consumer;
    salt = start.salt();
    nextSequence = start.sequence();
  }

  public boolean isDamaged() {
    return isDamaged;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  public static WalReader read(Disk disk, Path directory, WalPosition start, EntryConsumer consumer)
      throws IOException {
    var reader = new WalReader(start, consumer);
    for (int index = 0; index < WalPosition.FILE_COUNT && !reader.isDamaged; index++) {
      Path path =
          WalPosition.getPath(directory, (start.fileIndex() + index) % WalPosition.FILE_COUNT);
      reader.isDamaged = !disk.exists(path);
      if (!reader.isDamaged) {
        try (DiskFile file = disk.openForWrite(path)) {
          // Replay changes segments, so what it reads must not vanish in a later power loss.
          file.sync();
          reader.readFrames(file, path);
        }
      }
    }
    return reader;
  }

  /** Cuts each file after its last committed frame, unless the log is damaged. */
  public static void truncateObsoleteBytes(Disk disk, Path directory, WalPosition start)
      throws IOException {
    WalReader reader = read(disk, directory, start, (_, _, _) -> {});
    if (!reader.isDamaged) {
      for (var entry : reader.endPositions.entrySet()) {
        try (DiskFile file = disk.openForWrite(entry.getKey())) {
          file.truncate(entry.getValue());
          file.sync();
        }
      }
    }
  }

  private void readFrames(DiskFile file, Path path) throws IOException {
    long fileBytes = file.getSize();
    long position = 0;
    while (true) {
      ByteBuffer entries = WalFrame.read(file, fileBytes, position, salt + nextSequence);
      if (entries == null) {
        break;
      }
      position += WalFrame.HEADER_BYTES + entries.remaining();
      nextSequence++;
      for (var reader = new WireReader(entries); reader.remaining() > 0; ) {
        WalEntry entry = WalEntry.read(reader);
        consumer.accept(entry, path, position - reader.remaining());
      }
    }
    endPositions.put(path, position);
    isDamaged = WalFrame.hasLaterFrame(file, position, salt + nextSequence);
  }
}
