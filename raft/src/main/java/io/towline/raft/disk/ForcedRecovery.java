package io.towline.raft.disk;

import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.LeaderChangeMessage;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.log.ForcedRecord;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes one stopped voter's log the history of its quorum, at an operator's request. */
public final class ForcedRecovery {
  /** Nodes with consecutive ids choose different epochs, in case an operator recovers several. */
  private static final int EPOCH_STRIDE = 8;

  private ForcedRecovery() {}

  /**
   * Returns an epoch well above {@code highestEpoch}.
   *
   * @param clockEpoch a value that grows with time, so that an earlier recovery that the directory
   *     does not show has a lower epoch
   */
  public static int chooseEpoch(int highestEpoch, int clockEpoch, int nodeId) {
    int minEpoch =
        Math.max(Math.addExact(highestEpoch, ForcedRecord.MIN_EPOCH_INCREMENT), clockEpoch);
    return Math.addExact(minEpoch, Math.floorMod(nodeId - minEpoch, EPOCH_STRIDE));
  }

  /**
   * Appends a record of {@code epoch}, so that this log wins every election and every other copy
   * yields to it, and marks the directory as current. It can be repeated after a crash.
   *
   * @param dynamicVoters the new voter set; null in a static quorum
   * @param dataBatches appended in {@code epoch} before that record
   */
  public static void apply(
      Disk disk,
      DirectoryConfig directoryConfig,
      RaftConfig config,
      int epoch,
      @Nullable VoterSet dynamicVoters,
      List<ByteBuffer> dataBatches,
      long wallClockMs)
      throws IOException {
    var records = new ArrayList<ControlRecord>();
    records.add(ForcedRecord.create(config.localId()));
    if (dynamicVoters != null) {
      records.addAll(VoterRecords.createDynamicRecords(dynamicVoters));
    }
    try (var directory = MetadataDirectory.open(disk, directoryConfig, config)) {
      StoredState stored = directory.storedState();
      var batches = new ArrayList<>(dataBatches);
      if (!batches.isEmpty()) {
        // Start-up takes an epoch that begins without a LeaderChange record for damage.
        var opening = new LeaderChangeMessage((short) 0, config.localId(), List.of(), List.of());
        batches.addFirst(ControlRecords.buildBatch(0, epoch, wallClockMs, List.of(opening)));
      }
      batches.add(ControlRecords.buildBatch(0, epoch, wallClockMs, records));
      var election = new ElectionState(epoch, config.localId(), null);
      var tasks = new ArrayList<DiskTask>();
      tasks.add(
          new DiskTask.WriteElection(
              election, (short) (dynamicVoters == null ? 0 : 1), config.staticVoters()));
      long endOffset = stored.log().endOffset();
      for (ByteBuffer buffer : batches) {
        RecordBatch batch = RecordBatch.wrap(buffer);
        batch.setBaseOffset(endOffset);
        batch.setLeaderEpoch(epoch);
        endOffset = batch.endOffset();
        tasks.add(new DiskTask.Append(batch.toBuffer(), new LogPosition(endOffset, epoch)));
      }
      // The other voters may know a later generation than a backup has.
      var generations = new TreeMap<>(stored.generations());
      generations.merge(config.localId(), wallClockMs, Math::max);
      tasks.add(new DiskTask.WriteGenerations(generations));
      tasks.add(new DiskTask.SetWitnessStatus(Witness.Status.CURRENT));
      new DiskWorker(directory, stored, /* canVote= */ true).execute(tasks);
    }
  }

  /**
   * Writes a snapshot just after the record that opens {@code epoch}. A formatted voter copies it
   * instead of the earlier log, so as the leader it replaces the log and snapshots of every node
   * from before the recovery. Stock would otherwise keep its snapshot of discarded records.
   *
   * @param kept the directory before {@link #apply}, which must have appended data batches
   * @param stateBatches supplies the data batches of the state at the end of {@code kept}
   */
  public static void writeSnapshots(
      Disk disk,
      DirectoryConfig directoryConfig,
      RaftConfig config,
      int epoch,
      DirectorySummary kept,
      Supplier<Iterator<ByteBuffer>> stateBatches,
      long wallClockMs)
      throws IOException {
    LogPosition keptEnd = kept.log().end();
    var id = new LogPosition(keptEnd.endOffset() + 1, epoch);
    try (var directory = MetadataDirectory.open(disk, directoryConfig, config)) {
      LogView log = directory.storedState().log();
      // Opening the directory for apply can have cut the bytes of a failed write.
      if (log.endOffset() <= id.endOffset()
          || !log.getPositionAt(id.endOffset()).equals(id)
          || !log.getPositionAt(keptEnd.endOffset()).equals(keptEnd)) {
        return;
      }
      // A leader serves its log to no node whose last epoch is below that of its first snapshot.
      for (LogPosition each : log.snapshots().isEmpty() ? List.of(keptEnd, id) : List.of(id)) {
        directory
            .getSnapshotStore()
            .write(each, wallClockMs, kept.voterHistory(), stateBatches.get(), _ -> {});
      }
    }
  }
}
