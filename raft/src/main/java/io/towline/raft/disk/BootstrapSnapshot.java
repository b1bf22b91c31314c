package io.towline.raft.disk;

import io.towline.config.ConfigException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.KRaftVersionRecord;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The initial metadata records and voters that formatting stores. */
public final class BootstrapSnapshot {
  /** Stock 3.9 and 4.0 keep the records in this file, and only the voters in the snapshot. */
  private static final String LEGACY_FILE_NAME = "bootstrap.checkpoint";

  private BootstrapSnapshot() {}

  /**
   * Durably writes the bootstrap snapshot of a controller.
   *
   * @param isDynamic whether {@code kraft.version} starts at 1
   * @param initialVoters empty for a static quorum, and for a node that joins a dynamic one later
   * @param dataBatch the initial metadata records
   */
  public static void write(
      Path metadataDirectory,
      boolean isDynamic,
      List<VotersRecord.Voter> initialVoters,
      ByteBuffer dataBatch)
      throws IOException {
    write(LocalDisk.INSTANCE, metadataDirectory, isDynamic, initialVoters, dataBatch);
  }

  /** Writes the bootstrap snapshot to {@code disk}. */
  public static void write(
      Disk disk,
      Path metadataDirectory,
      boolean isDynamic,
      List<VotersRecord.Voter> initialVoters,
      ByteBuffer dataBatch)
      throws IOException {
    var voterRecords = new ArrayList<ControlRecord>();
    if (isDynamic) {
      voterRecords.add(new KRaftVersionRecord((short) 0, (short) 1));
    }
    if (!initialVoters.isEmpty()) {
      voterRecords.add(new VotersRecord((short) 0, initialVoters));
    }
    Path partitionDirectory = MetadataPaths.getPartitionDirectory(metadataDirectory);
    disk.createDirectories(partitionDirectory);
    try (var snapshot =
        new PartialSnapshot(disk, partitionDirectory, MetadataPaths.BOOTSTRAP_ID, "format")) {
      snapshot.appendContent(
          RecordBatch.wrap(dataBatch).maxTimestamp(), voterRecords, List.of(dataBatch).iterator());
      snapshot.publish();
    }
  }

  /** Durably rewrites the bootstrap snapshot, if there is one, with its voters only. */
  public static void removeDataBatches(Disk disk, Path metadataDirectory) throws IOException {
    for (ByteBuffer buffer : readControlBatches(disk, metadataDirectory)) {
      RecordBatch header = RecordBatch.wrap(buffer);
      try (var snapshot =
          new PartialSnapshot(
              disk,
              MetadataPaths.getPartitionDirectory(metadataDirectory),
              MetadataPaths.BOOTSTRAP_ID,
              "format")) {
        snapshot.appendContent(
            header.maxTimestamp(),
            ControlRecords.readBatch(header).stream().skip(1).toList(),
            Collections.emptyIterator());
        snapshot.publish();
      }
    }
  }

  /** Returns the data batches from either layout; empty if the directory has none. */
  public static ByteBuffer readDataBatches(Disk disk, Path metadataDirectory) throws IOException {
    List<RecordBatch> batches = readBatches(disk, getSnapshotPath(metadataDirectory), false);
    if (batches.isEmpty()) {
      batches = readBatches(disk, metadataDirectory.resolve(LEGACY_FILE_NAME), false);
    }
    var result = ByteBuffer.allocate(batches.stream().mapToInt(RecordBatch::sizeBytes).sum());
    batches.forEach(batch -> result.put(batch.toBuffer()));
    return result.flip();
  }

  /** Returns the batch that holds the initial voters, if there is a bootstrap snapshot. */
  static List<ByteBuffer> readControlBatches(Disk disk, Path metadataDirectory) throws IOException {
    return readBatches(disk, getSnapshotPath(metadataDirectory), true).stream()
        .limit(1)
        .map(RecordBatch::toBuffer)
        .toList();
  }

  private static Path getSnapshotPath(Path metadataDirectory) {
    return MetadataPaths.getSnapshotPath(
        MetadataPaths.getPartitionDirectory(metadataDirectory), MetadataPaths.BOOTSTRAP_ID);
  }

  private static List<RecordBatch> readBatches(Disk disk, Path path, boolean isControl)
      throws IOException {
    var batches = new ArrayList<RecordBatch>();
    if (disk.exists(path)) {
      try {
        SnapshotReader.forEachBatch(disk, path, batches::add);
      } catch (MalformedInputException e) {
        throw new ConfigException(
            "%s is damaged: %s. Restore it, or delete it if the cluster has started before."
                .formatted(path, e.getMessage()));
      }
    }
    return batches.stream().filter(batch -> batch.isControl() == isControl).toList();
  }
}
