package io.towline.raft.disk;

import io.towline.config.ConfigException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.storage.EpochCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns whatever a crash, damage or stock left in a metadata directory into a {@link StoredState}.
 *
 * <p>It first inspects without writing. If anything that was durable is lost, it marks the witness
 * before it repairs, so that no crash can leave a shortened log that looks current.
 */
final class DirectoryLoader {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLoader.class);

  private final Disk disk;
  private final DirectoryConfig config;
  private final RaftConfig raftConfig;
  private final Path partitionDirectory;
  private final @Nullable WitnessStore witnesses;
  private final List<String> damage = new ArrayList<>();
  private final List<LogPosition> damagedSnapshotIds = new ArrayList<>();

  DirectoryLoader(Disk disk, DirectoryConfig config, RaftConfig raftConfig) throws IOException {
    this.disk = disk;
    this.config = config;
    this.raftConfig = raftConfig;
    partitionDirectory = config.getPartitionDirectory();
    witnesses =
        raftConfig.canVote() ? new WitnessStore(disk, config.witnessLocation(), raftConfig) : null;
  }

  MetadataDirectory load() throws IOException {
    disk.createDirectories(partitionDirectory);
    // A killed process may have renamed a file without syncing the directory.
    disk.syncDirectory(partitionDirectory);
    // Neither the copy of a backup nor stock's format syncs its files.
    try (Volume volume = disk.openVolume(config.metadataDirectory())) {
      volume.sync();
    }
    ensureNoFork();
    QuorumStateFile.Content quorumState = QuorumStateFile.read(disk, partitionDirectory);
    Witness witness = witnesses == null ? null : witnesses.read();
    // A run that the witness has missed may have replaced the records below witness.logEnd().
    boolean isWitnessOutdated =
        witnesses == null || !witnesses.isTrusted() || quorumState.isWrittenByStock();
    Witness exactWitness = isWitnessOutdated ? null : witness;
    var snapshots = openSnapshots();
    Log log =
        Log.open(
            disk,
            partitionDirectory,
            Uuid.METADATA_TOPIC_ID,
            config.logConfig(),
            exactWitness == null ? 0 : exactWitness.logEnd().endOffset());
    List<SnapshotStore.Entry> entries = snapshots.getEntries();
    LogPosition snapshotId =
        entries.isEmpty() ? MetadataPaths.BOOTSTRAP_ID : entries.getLast().id();
    cutUnreliableBatches(log, entries, exactWitness, quorumState.election().epoch());
    var lastEpochFile = new LastEpochFile(disk, partitionDirectory);
    cutDamage(log, lastEpochFile.findDamage(log));
    alignLog(log, snapshotId);
    LogPosition logEnd = describeLog(log, List.of(), snapshotId).end();

    List<ByteBuffer> snapshotControlBatches =
        entries.isEmpty()
            ? BootstrapSnapshot.readControlBatches(disk, config.metadataDirectory())
            : List.of(entries.getLast().firstBatch);
    List<ByteBuffer> logControlBatches = readControlBatches(log, snapshotId);
    boolean isSoleVoterInLog =
        isSoleVoterIn(Stream.concat(snapshotControlBatches.stream(), logControlBatches.stream()));
    checkSoleVoterCommit(logEnd, isSoleVoterInLog);
    if (!damage.isEmpty()) {
      reportDamage(logEnd, isSoleVoterInLog);
      witness = witnesses == null ? null : Witness.INCOMPLETE;
    } else if (witness != null && isWitnessOutdated) {
      witness = renewWitness(witness, quorumState, logEnd);
    }

    if (witnesses != null) {
      witnesses.beginRun(witness);
    }
    if (quorumState.isWrittenByStock()) {
      QuorumStateFile.markAsWrittenByTowline(disk, partitionDirectory);
    }
    repairFiles(log, snapshots);
    var stored =
        new StoredState(
            quorumState.election(),
            describeLog(
                log,
                snapshots.getEntries().stream().map(entry -> entry.description).toList(),
                snapshotId),
            snapshotControlBatches,
            logControlBatches,
            LogMarkFiles.readOffset(disk, partitionDirectory, LogMark.COMMIT_POINT, log),
            LogMarkFiles.readOffset(disk, partitionDirectory, LogMark.OWN_ADDITION, log),
            logEnd.equals(LogMarkFiles.readPosition(disk, partitionDirectory, LogMark.TRUSTED_END)),
            loadCommittedVoters(log, snapshotId),
            GenerationFile.read(disk, partitionDirectory),
            witness);
    advanceWitness(witness, stored.log().end());
    return new MetadataDirectory(disk, config, log, snapshots, witnesses, lastEpochFile, stored);
  }

  /** Extends the stored range over a snapshot that was written just before the process ended. */
  private CommittedVoters loadCommittedVoters(Log log, LogPosition snapshotId) throws IOException {
    CommittedVoters stored = CommittedVotersFile.read(disk, partitionDirectory, log);
    long endOffset = stored.end().endOffset();
    if (stored.keysHash() == 0
        || endOffset >= snapshotId.endOffset()
        || endOffset < log.getStartOffset()
        || readControlBatches(log, stored.end()).stream()
            .map(RecordBatch::wrap)
            .filter(batch -> batch.endOffset() <= snapshotId.endOffset())
            .flatMap(batch -> ControlRecords.readBatch(batch).stream())
            .anyMatch(VotersRecord.class::isInstance)) {
      return stored;
    }
    CommittedVoters extended = stored.withEnd(snapshotId);
    CommittedVotersFile.write(disk, partitionDirectory, extended);
    return extended;
  }

  private void ensureNoFork() throws IOException {
    Path path = LogMarkFiles.getPath(partitionDirectory, LogMark.FORK);
    if (disk.exists(path)) {
      throw new ConfigException(
          "The log is a second history: %s records that this node led as the only voter while the cluster had another leader. Treat its disk as replaced. See docs/operations/recovery.md."
              .formatted(path));
    }
  }

  /**
   * Returns the witness that replaces {@code outdated}, which is only a lower bound of the
   * directory. It keeps any proof of a loss, and its {@code logEnd} bounds the log's epochs at the
   * next start.
   */
  private static @Nullable Witness renewWitness(
      Witness outdated, QuorumStateFile.Content quorumState, LogPosition logEnd) {
    Witness renewed =
        outdated.logEnd().compareTo(logEnd) < 0 ? outdated.withLogEnd(logEnd) : outdated;
    if (WitnessCheck.findRollback(renewed, quorumState.election(), logEnd) != null) {
      return renewed.withStatus(Witness.Status.INCOMPLETE);
    }
    return quorumState.isWrittenByStock() ? null : renewed;
  }

  /**
   * A crash can leave the log ahead of its witness, and the first Fetch acknowledges all of it. A
   * recovering voter writes its witness before any message anyway.
   */
  private void advanceWitness(@Nullable Witness witness, LogPosition logEnd) throws IOException {
    if (witnesses != null
        && witness != null
        && witness.status() == Witness.Status.CURRENT
        && witness.logEnd().compareTo(logEnd) < 0) {
      witnesses.write(witness.withLogEnd(logEnd));
    }
  }

  /**
   * Opens the snapshots up to the latest intact one. Followers verify any other that they fetch.
   */
  private SnapshotStore openSnapshots() throws IOException {
    var ids = new ArrayList<>(MetadataPaths.listSnapshots(disk, partitionDirectory));
    while (!ids.isEmpty()) {
      Path path = MetadataPaths.getSnapshotPath(partitionDirectory, ids.getLast());
      try {
        SnapshotReader.forEachBatch(disk, path, _ -> {});
        break;
      } catch (MalformedInputException e) {
        LOG.warn("Ignoring damaged snapshot {}: {}", path, e.getMessage());
        damagedSnapshotIds.add(ids.removeLast());
      }
    }
    var snapshots = new SnapshotStore(disk, partitionDirectory);
    for (LogPosition id : ids) {
      try {
        snapshots.add(id);
      } catch (MalformedInputException e) {
        LOG.warn("Ignoring damaged, superseded snapshot {}: {}", id, e.getMessage());
        damagedSnapshotIds.add(id);
      }
    }
    return snapshots;
  }

  /** Cuts off, in memory only, what a failed write or a wrong epoch makes unreliable. */
  private void cutUnreliableBatches(
      Log log, List<SnapshotStore.Entry> snapshots, @Nullable Witness witness, int electionEpoch)
      throws IOException {
    if (witness != null && witness.status() == Witness.Status.WRITE_FAILED) {
      // The page cache can still return bytes that the failed sync never wrote.
      log.truncate(Math.max(log.getStartOffset(), witness.logEnd().endOffset()));
    }
    int startEpoch =
        snapshots.stream()
            .map(SnapshotStore.Entry::id)
            .filter(id -> id.endOffset() == log.getStartOffset())
            .mapToInt(LogPosition::epoch)
            .findFirst()
            .orElse(-1);
    cutDamage(log, EpochAudit.findDamage(log, startEpoch, electionEpoch, witness));
  }

  private void cutDamage(Log log, EpochAudit.@Nullable Finding finding) throws IOException {
    if (finding != null) {
      damage.add(finding.description());
      log.truncate(finding.offset());
    }
  }

  /** Makes the log continue the snapshot, in memory only. */
  private void alignLog(Log log, LogPosition snapshotId) {
    log.getDamage().ifPresent(damage::add);
    for (LogPosition id : damagedSnapshotIds) {
      if (id.endOffset() > snapshotId.endOffset()
          && !MetadataDirectory.continuesSnapshot(log, id)) {
        damage.add("snapshot %s is damaged and ahead of the log".formatted(id));
      }
    }
    if (log.getStartOffset() > snapshotId.endOffset()) {
      damage.add(
          "the log starts at offset %d, but no snapshot covers the records from offset %d"
              .formatted(log.getStartOffset(), snapshotId.endOffset()));
    }
    if (!MetadataDirectory.continuesSnapshot(log, snapshotId)) {
      LOG.info(
          "Discarding the metadata log from offset {} to {}: it does not continue snapshot {}",
          log.getStartOffset(),
          log.getEndOffset(),
          snapshotId);
      log.restartAt(snapshotId.endOffset());
    }
  }

  /**
   * After a reboot, nothing else tells a sole voter's zeroed sector from a torn write.
   *
   * @param isSoleVoterInLog whether the log up to {@code logEnd} lets this node lead alone
   */
  private void checkSoleVoterCommit(LogPosition logEnd, boolean isSoleVoterInLog)
      throws IOException {
    LogMark mark =
        (isSoleVoterInLog && !isSoleVoterCommitLatest())
            ? LogMark.COMMIT_POINT
            : LogMark.SOLE_VOTER_COMMIT;
    LogMarkFiles.findLoss(disk, partitionDirectory, mark, logEnd).ifPresent(damage::add);
  }

  /** A later COMMIT_POINT shows a later voter set, in which this node is not the only voter. */
  private boolean isSoleVoterCommitLatest() throws IOException {
    return readMark(LogMark.COMMIT_POINT).compareTo(readMark(LogMark.SOLE_VOTER_COMMIT)) <= 0;
  }

  private LogPosition readMark(LogMark mark) throws IOException {
    LogPosition position = LogMarkFiles.readPosition(disk, partitionDirectory, mark);
    return position == null ? LogPosition.ORIGIN : position;
  }

  private boolean isSoleVoterIn(Stream<ByteBuffer> controlBatches) {
    VoterSet voters =
        controlBatches
            .flatMap(batch -> ControlRecords.readBatch(RecordBatch.wrap(batch)).stream())
            .filter(VotersRecord.class::isInstance)
            .map(record -> VoterRecords.toVoterSet((VotersRecord) record))
            .reduce(raftConfig.staticVoters(), (_, later) -> later);
    return voters.size() == 1 && voters.contains(raftConfig.localKey());
  }

  /** Logs the damage, and refuses to go on if this node has the only copy. */
  private void reportDamage(LogPosition logEnd, boolean isSoleVoterInLog) throws IOException {
    String description = String.join("; ", damage);
    // Damage can cut off the latest voter set, so the marks beyond logEnd take precedence.
    boolean hasLaterMark =
        logEnd.compareTo(readMark(LogMark.SOLE_VOTER_COMMIT)) < 0
            || logEnd.compareTo(readMark(LogMark.COMMIT_POINT)) < 0;
    // A static quorum grows by its configuration, and stores no COMMIT_POINT.
    boolean hasStaticPeers =
        raftConfig.staticVoters().size() > 1 && readMark(LogMark.COMMIT_POINT).endOffset() == 0;
    if ((hasLaterMark && !hasStaticPeers) ? isSoleVoterCommitLatest() : isSoleVoterInLog) {
      throw new ConfigException(
          "%s is damaged and was left unchanged: %s. This node is the only voter, so no peer can repair it. Restore the directory from a backup."
              .formatted(partitionDirectory, description));
    }
    LOG.error(
        "{} is damaged, so this node will fetch the lost records again, and keeps the affected segments as *.damaged: {}",
        partitionDirectory,
        description);
  }

  private void repairFiles(Log log, SnapshotStore snapshots) throws IOException {
    if (!damage.isEmpty()) {
      DamagedSegments.copySegments(disk, partitionDirectory, log.getEndOffset());
    }
    for (LogPosition id : damagedSnapshotIds) {
      Path path = MetadataPaths.getSnapshotPath(partitionDirectory, id);
      disk.rename(path, path.resolveSibling(path.getFileName() + ".damaged"));
    }
    for (Path path : disk.list(partitionDirectory)) {
      if (path.toString().endsWith(PartialSnapshot.SUFFIX)
          || path.toString().endsWith(".checkpoint.deleted")) {
        disk.delete(path);
      }
    }
    snapshots.deleteBefore(log.getStartOffset());
    if (log.getStartOffset() > 0) {
      // A segment can begin before the offset to which retention had moved the log start.
      log.deletePrefix(snapshots.getEntries().getFirst().id().endOffset());
    }
    log.flush();
    // The repair rewrites COMMIT_POINT from the first voter set on, which would revive this mark.
    if (log.getEndOffset() < readMark(LogMark.SOLE_VOTER_COMMIT).endOffset()) {
      disk.delete(LogMarkFiles.getPath(partitionDirectory, LogMark.SOLE_VOTER_COMMIT));
    }
  }

  /** Returns copies of the control batches that follow the snapshot {@code snapshotId}. */
  static List<ByteBuffer> readControlBatches(Log log, LogPosition snapshotId) throws IOException {
    var batches = new ArrayList<ByteBuffer>();
    log.forEachBatch(
        snapshotId.endOffset(),
        buffer -> {
          if (RecordBatch.wrap(buffer).isControl()) {
            batches.add(ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip());
          }
        });
    return batches;
  }

  static LogView describeLog(Log log, List<SnapshotFile> snapshots, LogPosition snapshotId) {
    long endOffset = log.getEndOffset();
    // Stock records a leader's epoch before that leader has written anything.
    EpochCache epochs = log.getEpochs().truncateFromEnd(endOffset);
    return new LogView(
        log.getStartOffset(),
        endOffset == snapshotId.endOffset()
            ? snapshotId
            : new LogPosition(endOffset, epochs.getLastEpoch()),
        epochs,
        snapshots,
        LogTail.EMPTY);
  }
}
