package io.towline.storage.log;

import io.towline.protocol.WireReader;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The producers of the deleted batches that a stock broker's segments still had at their
 * conversion. Unlike a {@link StartState} it can lack earlier producers, so an empty follower still
 * requests its leader's state.
 */
public final class ConvertedStartState {
  private static final String FILE_NAME = "towline-converted-start-state";

  /** Derives the state from consecutive batches. */
  public interface Builder {
    void addBatch(RecordBatch batch);

    /** Returns the state at {@code startOffset}, or no bytes if no batch had a producer. */
    byte[] encodeState(long startOffset);
  }

  private ConvertedStartState() {}

  /** Writes {@code state}, which ends at the log's start offset, without a sync. */
  public static void writeFile(Disk disk, Path directory, StateSnapshot state) throws IOException {
    ChecksummedFile.writeUnsynced(
        disk,
        directory.resolve(FILE_NAME),
        ChecksummedFile.encode(writer -> {
          writer.writeLong(state.endOffset());
          writer.writeBytes(state.bytes(), false);
        }));
  }

  /** Returns the state in the file, if it belongs to the start offset of {@code log}. */
  public static Optional<StateSnapshot> loadFile(PartitionLog log) throws IOException {
    Disk disk = log.files.getDisk();
    Path path = log.directory.resolve(FILE_NAME);
    WireReader reader =
        log.getStartOffset() > 0 && disk.exists(path)
            ? ChecksummedFile.read(disk, path).orElse(null)
            : null;
    return reader == null || reader.readLong() != log.getStartOffset()
        ? Optional.empty()
        : Optional.of(new StateSnapshot(log.getStartOffset(), reader.readBytes(false)));
  }
}
