package io.towline.raft.disk;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.RaftStore;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.model.Witness;
import io.towline.storage.disk.Disk;
import io.towline.storage.log.Log;
import io.towline.storage.log.SegmentEnd;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open files of one replica. It starts no thread, so the simulator runs it too. {@link
 * #readLog} and {@link #getSnapshotStore} are thread-safe; the other methods belong to the disk
 * thread.
 */
public final class MetadataDirectory implements RaftStore, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataDirectory.class);

  /** Readers delay retention only until the directory reaches this multiple of its limit. */
  private static final int PINNED_SIZE_FACTOR = 10;

  /** The log stays in memory until it is flushed, and a broker's core never asks for that. */
  private static final int MAX_UNFLUSHED_BYTES = 8 << 20;

  private final Disk disk;
  private final DirectoryConfig config;
  private final Log log;
  private final SnapshotStore snapshots;
  private final @Nullable WitnessStore witnesses;
  private final LastEpochFile lastEpochFile;
  private final StoredState storedState;
  private int electionEpoch;
  private @Nullable PartialSnapshot download;
  private long rolledAtSnapshotOffset;
  private long unflushedBytes;
  private volatile @Nullable ActiveSegment activeSegment;
  private volatile LongSupplier oldestReadOffset = () -> Long.MAX_VALUE;

  MetadataDirectory(
      Disk disk,
      DirectoryConfig config,
      Log log,
      SnapshotStore snapshots,
      @Nullable WitnessStore witnesses,
      LastEpochFile lastEpochFile,
      StoredState storedState) {
    this.disk = disk;
    this.config = config;
    this.log = log;
    this.snapshots = snapshots;
    this.witnesses = witnesses;
    this.lastEpochFile = lastEpochFile;
    this.storedState = storedState;
    electionEpoch = storedState.election().epoch();
    SnapshotFile latest = storedState.log().findLatestSnapshot();
    rolledAtSnapshotOffset = latest == null ? 0 : latest.id().endOffset();
  }

  /**
   * Opens a locked directory and removes what a crash or damage has made unusable.
   *
   * @throws ConfigException if a file is damaged and no peer can replace it
   */
  public static MetadataDirectory open(Disk disk, DirectoryConfig config, RaftConfig raftConfig)
      throws IOException {
    return new DirectoryLoader(disk, config, raftConfig).load();
  }

  /** Returns what the directory held when it was opened. */
  public StoredState storedState() {
    return storedState;
  }

  /** See {@link BootstrapSnapshot#removeDataBatches}. Thread-safe. */
  public void removeBootstrapBatches() throws IOException {
    BootstrapSnapshot.removeDataBatches(disk, config.metadataDirectory());
  }

  public SnapshotStore getSnapshotStore() {
    return snapshots;
  }

  /**
   * Makes retention keep the log that observers are reading. Otherwise one that is a second behind
   * would need a whole snapshot as soon as snapshots alone exceed the size limit.
   */
  public void setOldestReadOffsetSupplier(LongSupplier supplier) {
    oldestReadOffset = supplier;
  }

  /** Starts to follow the log's last segment at each sync. Call it at most once. */
  public ActiveSegment openActiveSegment() {
    var opened = new ActiveSegment(disk);
    activeSegment = opened;
    return opened;
  }

  @Override
  public void writeElection(ElectionState election, short kraftVersion, VoterSet voterSet)
      throws IOException {
    electionEpoch = election.epoch();
    updateLastEpochFile();
    QuorumStateFile.write(disk, config.getPartitionDirectory(), election, kraftVersion, voterSet);
  }

  @Override
  public void append(ByteBuffer batches) throws IOException {
    log.append(batches);
    unflushedBytes += batches.remaining();
    if (unflushedBytes > MAX_UNFLUSHED_BYTES) {
      syncLog();
    }
  }

  @Override
  public void truncate(long endOffset) throws IOException {
    log.truncate(endOffset);
    updateLastEpochFile();
    log.flush();
  }

  @Override
  public void copyLog(long fromOffset, int epoch) throws IOException {
    syncLog();
    Path directory = config.getPartitionDirectory();
    String suffix = "." + epoch + ".discarded";
    for (SnapshotStore.Entry entry : snapshots.getEntries()) {
      if (entry.id().endOffset() > fromOffset) {
        DamagedSegments.copyFile(
            disk, MetadataPaths.getSnapshotPath(directory, entry.id()), suffix);
      }
    }
    DamagedSegments.copySegments(disk, directory, fromOffset, suffix);
    LOG.error(
        "towline quorum recover may have discarded committed records of this log from offset {} to {}. They are kept as {}/*{}",
        Math.max(fromOffset, log.getStartOffset()),
        log.getEndOffset(),
        directory,
        suffix);
  }

  @Override
  public void syncLog() throws IOException {
    unflushedBytes = 0;
    updateLastEpochFile();
    log.flush();
    if (activeSegment != null) {
      activeSegment.setEnd(SegmentEnd.find(log));
    }
  }

  @Override
  public ByteBuffer readLog(long fromOffset, long toOffset, int maxBytes) throws IOException {
    return fromOffset < log.getStartOffset()
        ? ByteBuffer.allocate(0)
        : log.read(fromOffset, toOffset, maxBytes, true);
  }

  @Override
  public ByteBuffer readSnapshot(LogPosition id, long position, int maxBytes) throws IOException {
    SnapshotStore.Entry entry = snapshots.find(id);
    return entry == null
        ? ByteBuffer.allocate(0)
        : entry.file.read(
            position, (int) Math.min(maxBytes, entry.description.sizeBytes() - position));
  }

  @Override
  public void writeSnapshotChunk(LogPosition id, long position, ByteBuffer bytes)
      throws IOException {
    if (position == 0) {
      discardDownload();
      download = new PartialSnapshot(disk, config.getPartitionDirectory(), id, "download");
    }
    PartialSnapshot current = getDownload(id);
    if (position != current.sizeBytes()) {
      throw new IllegalStateException(
          "Chunk at position=%d does not continue %d bytes of snapshot %s"
              .formatted(position, current.sizeBytes(), id));
    }
    current.append(bytes);
  }

  @Override
  public void installSnapshot(LogPosition id) throws IOException {
    // The old log goes only once the snapshot that replaces it is durable.
    synchronized (snapshots) {
      getDownload(id).publish();
      snapshots.add(id);
    }
    discardDownload();
    log.restartAt(id.endOffset());
    log.flush();
    snapshots.deleteBefore(id.endOffset());
    rolledAtSnapshotOffset = id.endOffset();
  }

  @Override
  public long applyRetention(long wallClockMs) throws IOException {
    if (unflushedBytes > 0) {
      syncLog();
    }
    List<SnapshotStore.Entry> entries = snapshots.getEntries();
    if (!entries.isEmpty() && entries.getLast().id().endOffset() > rolledAtSnapshotOffset) {
      // Space is freed in whole segments, so each snapshot interval gets its own.
      rolledAtSnapshotOffset = entries.getLast().id().endOffset();
      log.roll();
    }
    for (int index = 0; index + 1 < entries.size(); index++) {
      LogPosition nextId = entries.get(index + 1).id();
      if (!isExpired(entries.subList(index, entries.size()), wallClockMs)
          || !continuesSnapshot(log, nextId)) {
        break;
      }
      log.deletePrefix(nextId.endOffset());
      log.flush();
      snapshots.deleteBefore(nextId.endOffset());
      LOG.info(
          "Deleted the metadata log and snapshots below offset {}: a retention limit passed",
          nextId.endOffset());
    }
    return log.getStartOffset();
  }

  @Override
  public void writeMark(LogMark mark, LogPosition position) throws IOException {
    LogMarkFiles.write(disk, config.getPartitionDirectory(), mark, position);
  }

  @Override
  public void writeCommittedVoters(CommittedVoters voters) throws IOException {
    CommittedVotersFile.write(disk, config.getPartitionDirectory(), voters);
  }

  @Override
  public void writeGenerations(Map<Integer, Long> generations) throws IOException {
    GenerationFile.write(disk, config.getPartitionDirectory(), generations);
  }

  @Override
  public void writeWitness(Witness witness) throws IOException {
    Objects.requireNonNull(witnesses, "an observer has no witness").write(witness);
  }

  @Override
  public void close() throws IOException {
    try (log;
        snapshots;
        witnesses) {
      discardDownload();
      if (unflushedBytes > 0) {
        syncLog();
      }
    } finally {
      if (activeSegment != null) {
        activeSegment.setEnd(null);
      }
    }
  }

  /** Returns whether {@code log} holds everything after the snapshot {@code id}, in its history. */
  static boolean continuesSnapshot(Log log, LogPosition id) {
    long offset = id.endOffset();
    return offset == log.getStartOffset()
        || (offset > log.getStartOffset()
            && offset <= log.getEndOffset()
            && log.getEpochs().getEpochAt(offset - 1) == id.epoch());
  }

  /** Returns whether the first of the {@code remaining} snapshots is past a retention limit. */
  private boolean isExpired(List<SnapshotStore.Entry> remaining, long wallClockMs) {
    SnapshotStore.Entry oldest = remaining.getFirst();
    long sizeBytes =
        log.getSizeBytes()
            + remaining.stream().mapToLong(entry -> entry.description.sizeBytes()).sum();
    boolean hasSizeLimit = config.retentionBytes() >= 0;
    if (oldest.isPinned(wallClockMs)
        || oldestReadOffset.getAsLong() < remaining.get(1).id().endOffset()) {
      return hasSizeLimit
          && sizeBytes / PINNED_SIZE_FACTOR
              > Math.max(config.retentionBytes(), oldest.description.sizeBytes());
    }
    return (hasSizeLimit && sizeBytes > config.retentionBytes())
        || (config.retentionMs() >= 0
            && wallClockMs - oldest.lastTimestampMs > config.retentionMs());
  }

  /** An observer has no witness, and its log wins no election. */
  private void updateLastEpochFile() throws IOException {
    if (witnesses != null) {
      lastEpochFile.update(log, electionEpoch);
    }
  }

  private PartialSnapshot getDownload(LogPosition id) {
    if (download == null || !download.id().equals(id)) {
      throw new IllegalStateException("No download of snapshot %s is in progress".formatted(id));
    }
    return download;
  }

  private void discardDownload() throws IOException {
    if (download != null) {
      download.close();
      download = null;
    }
  }
}
