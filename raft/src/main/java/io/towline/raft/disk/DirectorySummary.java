package io.towline.raft.disk;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What a stopped node's metadata directory holds, read without changing it.
 *
 * @param electionEpoch the highest epoch that the node has seen
 * @param damage why the log ends early, or null
 */
public record DirectorySummary(
    int electionEpoch, LogView log, VoterHistory voterHistory, @Nullable String damage) {

  /** Reads a controller's or broker's directory, written by Towline or by stock. */
  public static DirectorySummary read(
      Disk disk, Path metadataDirectory, LogConfig logConfig, VoterSet staticVoters)
      throws IOException {
    Path directory = MetadataPaths.getPartitionDirectory(metadataDirectory);
    List<ByteBuffer> controlBatches =
        new ArrayList<>(BootstrapSnapshot.readControlBatches(disk, metadataDirectory));
    var view = new LogView(0, LogPosition.ORIGIN, EpochCache.EMPTY, List.of(), LogTail.EMPTY);
    String damage = null;
    if (disk.exists(directory)) {
      // The log is never closed, because it changes no file until it is flushed or closed.
      Log log = Log.open(disk, directory, Uuid.METADATA_TOPIC_ID, logConfig, 0);
      SnapshotFile snapshot = readLatestSnapshot(disk, directory, controlBatches);
      LogPosition snapshotId = snapshot == null ? LogPosition.ORIGIN : snapshot.id();
      damage = log.getDamage().orElse(null);
      if (!MetadataDirectory.continuesSnapshot(log, snapshotId)) {
        log.restartAt(snapshotId.endOffset());
      }
      controlBatches.addAll(DirectoryLoader.readControlBatches(log, snapshotId));
      view =
          DirectoryLoader.describeLog(
              log, snapshot == null ? List.of() : List.of(snapshot), snapshotId);
      for (LogMark mark : List.of(LogMark.SOLE_VOTER_COMMIT, LogMark.COMMIT_POINT)) {
        if (damage == null) {
          damage = LogMarkFiles.findLoss(disk, directory, mark, view.end()).orElse(null);
        }
      }
    }
    VoterHistory history = VoterHistory.createStatic(staticVoters);
    for (ByteBuffer batch : controlBatches) {
      history = VoterRecords.apply(history, RecordBatch.wrap(batch), VoterHistory.BOOTSTRAP_OFFSET);
    }
    int epoch = QuorumStateFile.read(disk, directory).election().epoch();
    return new DirectorySummary(Math.max(epoch, view.end().epoch()), view, history, damage);
  }

  /** Returns the offset from which {@code other} holds records that this directory lacks. */
  public long findCommonEndOffset(DirectorySummary other) {
    LogPosition theirs = other.log.end();
    while (true) {
      LogPosition ours = log.findEpochEnd(theirs.epoch());
      LogPosition next = other.log.findEpochEnd(ours.epoch());
      // Either both logs have the epoch, or a snapshot, which is committed, hides where they part.
      if (ours.epoch() >= theirs.epoch() || next.epoch() >= theirs.epoch()) {
        return Math.min(ours.endOffset(), theirs.endOffset());
      }
      theirs = next;
    }
  }

  /** Returns the latest intact snapshot, and adds its control batches to {@code controlBatches}. */
  private static @Nullable SnapshotFile readLatestSnapshot(
      Disk disk, Path directory, List<ByteBuffer> controlBatches) throws IOException {
    for (LogPosition id : MetadataPaths.listSnapshots(disk, directory).reversed()) {
      var batches = new ArrayList<ByteBuffer>();
      Path path = MetadataPaths.getSnapshotPath(directory, id);
      try (DiskFile file = disk.openForRead(path)) {
        SnapshotReader.forEachBatch(
            disk,
            path,
            batch -> {
              if (batch.isControl()) {
                batches.add(batch.toBuffer());
              }
            });
        controlBatches.addAll(batches);
        return new SnapshotFile(id, file.getSize());
      } catch (MalformedInputException e) {
        LoggerFactory.getLogger(DirectorySummary.class)
            .warn("Ignoring damaged snapshot {}: {}", path, e.getMessage());
      }
    }
    return null;
  }
}
