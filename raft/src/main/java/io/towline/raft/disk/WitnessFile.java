package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.Witness;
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
 * <p>Writes alternate between the slots, so a torn write leaves the other one valid.
 */
final class WitnessFile implements Closeable {
  private static final int FORMAT_VERSION = 1;
  private static final int SLOT_SPACING_BYTES = 4096;
  private static final int CONTENT_BYTES = 36;
  private static final int SLOT_BYTES = CONTENT_BYTES + Integer.BYTES;

  /** A status is stored as its index in this list. */
  private static final List<Witness.Status> STATUS_CODES =
      List.of(
          Witness.Status.CURRENT,
          Witness.Status.UNVERIFIED,
          Witness.Status.WRITE_FAILED,
          Witness.Status.INCOMPLETE);

  /** Earlier releases stored this code for a recovery that began with an empty log. */
  private static final int LEGACY_EMPTY_CODE = 4;

  private final Disk disk;
  private final Path path;
  private final byte[] clusterId;
  private @Nullable DiskFile file;
  private long sequence;
  private int nextSlotIndex;

  /** The latest content, if it is known to be durable. */
  private @Nullable Witness syncedContent;

  WitnessFile(Disk disk, Path path, String clusterId) {
    this.disk = disk;
    this.path = path;
    this.clusterId = clusterId.getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the latest valid content, or null. Call it before the first {@link #write}. */
  @Nullable Witness read() throws IOException {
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
        latest = decodeWitness(slot);
      }
    }
    return latest;
  }

  /** Replaces the content and syncs it, which costs nothing in memory. */
  void write(Witness witness) throws IOException {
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
    opened.sync();
    syncedContent = witness;
    nextSlotIndex = 1 - nextSlotIndex;
  }

  /** Durably removes the witness, so that the voter recovers from its peers. */
  void delete() throws IOException {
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

  private static Witness decodeWitness(ByteBuffer slot) {
    int epoch = slot.getInt();
    int votedId = slot.getInt();
    var logEnd = new LogPosition(slot.getLong(), slot.getInt());
    int code = slot.getInt();
    Witness.Status legacyStatus =
        logEnd.endOffset() == 0 ? Witness.Status.UNVERIFIED : Witness.Status.INCOMPLETE;
    return new Witness(
        epoch, votedId, logEnd, code == LEGACY_EMPTY_CODE ? legacyStatus : STATUS_CODES.get(code));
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
