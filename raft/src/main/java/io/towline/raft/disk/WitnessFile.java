package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.Witness;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stores a voter's {@link Witness} in two checksummed slots.
 *
 * <p>Writes go to the slot that was not synced last, so a torn write leaves the other one valid. An
 * unsynced write is one copy into the page cache, which outlives the process.
 */
public final class WitnessFile implements Closeable {
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_SPACING_BYTES = 4096;
  private static final int CONTENT_BYTES = 36;
  private static final int SLOT_BYTES = CONTENT_BYTES + Integer.BYTES;

  /** A status is stored as its index in this list. */
  private static final List<Witness.Status> STATUS_CODES =
      List.of(
          Witness.Status.CURRENT,
          Witness.Status.RECOVERING,
          Witness.Status.WRITE_FAILED,
          Witness.Status.DAMAGED,
          Witness.Status.EMPTY);

  private final Disk disk;
  private final Path path;
  private final byte[] clusterId;
  private @Nullable DiskFile file;
  private long sequence;
  private int nextSlotIndex;

  /** The latest content, if it is known to be durable. */
  private @Nullable Witness syncedContent;

  /** Names the witness of {@code identity} in {@code directory}, without touching the disk. */
  public WitnessFile(Disk disk, Path directory, MetaProperties identity) {
    this.disk = disk;
    path = directory.resolve(identity.directoryId() + ".witness");
    clusterId = identity.clusterId().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the latest valid content, or null. Call it before the first {@link #write}. */
  public @Nullable Witness read() throws IOException {
    if (!disk.exists(path)) {
      return null;
    }
    var content = ByteBuffer.wrap(disk.readAll(path));
    Witness latest = null;
    for (int index = 0;
        index < 2 && index * SLOT_SPACING_BYTES + SLOT_BYTES <= content.limit();
        index++) {
      ByteBuffer slot = content.slice(index * SLOT_SPACING_BYTES, SLOT_BYTES);
      if (slot.getInt(CONTENT_BYTES) != computeChecksum(slot) || slot.getInt() != FORMAT_VERSION) {
        continue;
      }
      long slotSequence = slot.getLong();
      if (slotSequence > sequence) {
        sequence = slotSequence;
        nextSlotIndex = 1 - index;
        latest =
            new Witness(
                slot.getInt(),
                slot.getInt(),
                new LogPosition(slot.getLong(), slot.getInt()),
                STATUS_CODES.get(slot.getInt()));
      }
    }
    return latest;
  }

  /** Replaces the content; with {@code isSynced} the new content survives a power loss. */
  public void write(Witness witness, boolean isSynced) throws IOException {
    if (witness.equals(syncedContent)) {
      return;
    }
    syncedContent = null;
    ByteBuffer slot =
        ByteBuffer.allocate(SLOT_BYTES)
            .putInt(FORMAT_VERSION)
            .putLong(++sequence)
            .putInt(witness.epoch())
            .putInt(witness.votedId())
            .putLong(witness.logEnd().endOffset())
            .putInt(witness.logEnd().epoch())
            .putInt(STATUS_CODES.indexOf(witness.status()));
    slot.putInt(computeChecksum(slot)).flip();
    DiskFile opened = openFile();
    opened.write(slot, (long) nextSlotIndex * SLOT_SPACING_BYTES);
    if (isSynced) {
      opened.sync();
      syncedContent = witness;
      nextSlotIndex = 1 - nextSlotIndex;
    }
  }

  /** Durably removes the witness, so that the voter recovers from its peers. */
  public void delete() throws IOException {
    syncedContent = null;
    close();
    if (disk.exists(path)) {
      disk.delete(path);
      disk.syncDirectory(Disk.getParent(path));
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private DiskFile openFile() throws IOException {
    if (file == null) {
      disk.createDirectories(Disk.getParent(path));
      if (!disk.exists(path)) {
        // Allocating both slots now lets a full disk still record a failed write.
        disk.replace(path, new byte[SLOT_SPACING_BYTES + SLOT_BYTES]);
      }
      file = disk.openForWrite(path);
      // The slot that read() chose may be in the page cache only; the other is overwritten next.
      file.sync();
    }
    return file;
  }

  private int computeChecksum(ByteBuffer slot) {
    var checksum = new CRC32C();
    checksum.update(clusterId);
    checksum.update(slot.slice(0, CONTENT_BYTES));
    return (int) checksum.getValue();
  }
}
