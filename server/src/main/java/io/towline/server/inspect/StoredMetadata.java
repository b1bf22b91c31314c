package io.towline.server.inspect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.towline.metadata.Features;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.log.ImageRecords;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.LogView;
import io.towline.raft.disk.MetadataPaths;
import io.towline.raft.disk.SnapshotReader;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RemoteLogReader;
import io.towline.server.exit.CommandException;
import io.towline.server.status.Json;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays the snapshots and the log of a metadata directory, and changes no file. */
public final class StoredMetadata {
  private static final LogConfig READ_ONLY_CONFIG =
      new LogConfig(Integer.MAX_VALUE, Long.MAX_VALUE, 0, 0);

  /**
   * The result of comparing a snapshot with a replay of the log up to its offset.
   *
   * @param differingTypes the types of the records that only one side has. Their values may be
   *     secret
   */
  record Comparison(long endOffset, int recordCount, SortedSet<String> differingTypes) {}

  /** A record in a form that compares by value, which the arrays of a decoded one do not. */
  private record RecordValue(String type, Object content) {}

  private final Path directory;
  private final List<LogPosition> snapshots;

  public StoredMetadata(Path metadataDirectory) throws IOException {
    directory = MetadataPaths.getPartitionDirectory(metadataDirectory);
    snapshots =
        LocalDisk.INSTANCE.isDirectory(directory)
            ? MetadataPaths.listSnapshots(LocalDisk.INSTANCE, directory)
            : List.of();
  }

  /** Replays the latest snapshot and the log after it, as start-up would. */
  public MetadataImage replayAll() throws IOException {
    return replayLatest(StoredMetadata::requireIntact, Long.MAX_VALUE, _ -> {}).getImage();
  }

  /** Like {@link #replayAll}, but stops at a damaged batch, which a power loss can leave. */
  public MetadataImage replayUntilDamage() throws IOException {
    return replayUntilOffset(Long.MAX_VALUE);
  }

  /** Like {@link #replayUntilDamage}, but replays no batch that ends after {@code maxEndOffset}. */
  MetadataImage replayUntilOffset(long maxEndOffset) throws IOException {
    return replayLatest(_ -> {}, maxEndOffset, _ -> {}).getImage();
  }

  /** Returns a test of whether a committed position is in this directory's history. */
  Predicate<LogPosition> readHistory() throws IOException {
    long snapshotEndOffset = getStartPosition().endOffset();
    var epochEndOffsets = new HashMap<Integer, Long>();
    if (LocalDisk.INSTANCE.isDirectory(directory)) {
      try (Log log = openLog()) {
        log.forEachBatch(
            log.getStartOffset(),
            bytes -> {
              RecordBatch batch = RecordBatch.wrap(bytes);
              epochEndOffsets.put(batch.leaderEpoch(), batch.endOffset());
            });
      }
    }
    return position ->
        position.endOffset() <= snapshotEndOffset
            || position.endOffset() <= epochEndOffsets.getOrDefault(position.epoch(), -1L);
  }

  /** Returns the epoch of the last record. The directory must exist. */
  int readLastEpoch() throws IOException {
    try (Log log = openLog()) {
      return Math.max(
          log.getEpochs().getLastEpoch(), snapshots.isEmpty() ? 0 : snapshots.getLast().epoch());
    }
  }

  /** Returns whether stock has run on the directory since Towline, which deletes this file. */
  boolean hasStockFiles() throws IOException {
    return LocalDisk.INSTANCE.exists(directory.resolve("leader-epoch-checkpoint"));
  }

  /** Returns the state of the latest snapshot. */
  MetadataImage loadSnapshot() throws IOException {
    return replayUntilOffset(0);
  }

  /** Returns the feature levels that start-up passes through. */
  Set<Features> listReplayedFeatures() throws IOException {
    var states = new HashSet<Features>();
    replayLatest(_ -> {}, Long.MAX_VALUE, states::add);
    return states;
  }

  /**
   * Like {@link #listReplayedFeatures}, and continues with what the node would fetch from {@code
   * quorum}.
   */
  Set<Features> listFetchedFeatures(QuorumClient quorum) throws IOException {
    var states = new HashSet<Features>();
    replayFetched(quorum, states);
    return states;
  }

  /** Returns the state after the node has caught up with {@code quorum}. */
  MetadataImage fetchImage(QuorumClient quorum) throws IOException {
    return replayFetched(quorum, new HashSet<>()).getImage();
  }

  private ImageReader replayFetched(QuorumClient quorum, Set<Features> states) throws IOException {
    try {
      return replayFetched(quorum, Long.MAX_VALUE, states);
    } catch (RemoteLogReader.DivergenceException e) {
      // The end of the log is uncommitted, but a snapshot never is.
      states.clear();
      return replayFetched(quorum, 0, states);
    }
  }

  private ImageReader replayFetched(QuorumClient quorum, long maxStoredOffset, Set<Features> states)
      throws IOException {
    ImageReader reader = replayLatest(_ -> {}, maxStoredOffset, states::add);
    new RemoteLogReader(quorum, reader, reader.getPosition()).readToHighWatermark();
    return reader;
  }

  private ImageReader replayLatest(
      Consumer<Log> logCheck, long maxEndOffset, Consumer<Features> listener) throws IOException {
    if (!LocalDisk.INSTANCE.isDirectory(directory)) {
      return new ImageReader();
    }
    try (Log log = openLog()) {
      logCheck.accept(log);
      return replayIntoReader(
          log, getStartPosition(), Math.min(maxEndOffset, log.getEndOffset()), listener);
    }
  }

  private LogPosition getStartPosition() {
    return snapshots.isEmpty() ? MetadataPaths.BOOTSTRAP_ID : snapshots.getLast();
  }

  /** Replays {@code intactLog}, the part of a possibly damaged directory that start-up keeps. */
  public MetadataImage replayPrefix(LogView intactLog) throws IOException {
    if (intactLog.endOffset() == 0) {
      return MetadataImage.EMPTY;
    }
    try (Log log = openLog()) {
      return replay(
          log,
          intactLog.snapshots().isEmpty()
              ? MetadataPaths.BOOTSTRAP_ID
              : intactLog.snapshots().getLast().id(),
          intactLog.endOffset());
    }
  }

  /**
   * Compares the latest snapshot with a replay of the longest stretch of log that leads to it, or
   * returns nothing if there is no such log.
   */
  Optional<Comparison> compareLatestSnapshot() throws IOException {
    if (snapshots.isEmpty()) {
      return Optional.empty();
    }
    LogPosition latest = snapshots.getLast();
    try (Log log = openLog()) {
      LogPosition start =
          log.getStartOffset() == 0
              ? MetadataPaths.BOOTSTRAP_ID
              : snapshots.stream()
                  .filter(id -> id.endOffset() >= log.getStartOffset())
                  .findFirst()
                  .orElse(latest);
      if (start.equals(latest) || log.getEndOffset() < latest.endOffset()) {
        return Optional.empty();
      }
      requireIntact(log);
      Set<RecordValue> stored = listRecords(replay(log, latest, latest.endOffset()));
      Set<RecordValue> replayed = listRecords(replay(log, start, latest.endOffset()));
      SortedSet<String> differingTypes =
          Stream.concat(stored.stream(), replayed.stream())
              .filter(record -> !stored.contains(record) || !replayed.contains(record))
              .map(RecordValue::type)
              .collect(Collectors.toCollection(TreeSet::new));
      return Optional.of(new Comparison(latest.endOffset(), stored.size(), differingTypes));
    }
  }

  /** A log changes no file before its first flush. */
  private Log openLog() throws IOException {
    return Log.open(LocalDisk.INSTANCE, directory, Uuid.METADATA_TOPIC_ID, READ_ONLY_CONFIG, 0);
  }

  private static void requireIntact(Log log) {
    log.getDamage()
        .ifPresent(damage -> {
          throw new CommandException(
              damage
                  + ". A voter repairs this from its peers at start-up; see docs/operations/recovery.md.");
        });
  }

  private MetadataImage replay(Log log, LogPosition start, long endOffset) throws IOException {
    return replayIntoReader(log, start, endOffset, _ -> {}).getImage();
  }

  /** {@code listener} gets the feature levels after the snapshot and after each batch. */
  private ImageReader replayIntoReader(
      Log log, LogPosition start, long endOffset, Consumer<Features> listener) throws IOException {
    var reader = new ImageReader();
    if (snapshots.contains(start)) {
      SnapshotReader.forEachBatch(
          LocalDisk.INSTANCE,
          MetadataPaths.getSnapshotPath(directory, start),
          batch ->
              reader.handleSnapshotChunk(start, batch.toBuffer(), batch.baseOffset() == 0, false));
    }
    reader.setFeatureListener(listener);
    if (start.endOffset() < endOffset) {
      log.forEachBatch(
          Math.max(start.endOffset(), log.getStartOffset()),
          batch -> {
            if (RecordBatch.wrap(batch).endOffset() <= endOffset) {
              reader.handleCommit(batch, endOffset);
            }
          });
    }
    return reader;
  }

  private static Set<RecordValue> listRecords(MetadataImage image) {
    return ImageRecords.list(image).stream()
        .map(record ->
            new RecordValue(record.getClass().getSimpleName(), getComparableContent(image, record)))
        .collect(Collectors.toSet());
  }

  /** Partitions are most of the records, so they are compared without formatting. */
  private static Object getComparableContent(MetadataImage image, MetadataRecord record) {
    if (record instanceof PartitionRecord partition) {
      Topic topic = Objects.requireNonNull(image.getTopic(partition.topicId()));
      return List.of(
          topic.id(), partition.partitionId(), topic.requirePartition(partition.partitionId()));
    }
    return formatCanonically(record);
  }

  /** Stock writes the endpoints and features of a registration in hash order. */
  private static String formatCanonically(MetadataRecord record) {
    if (!(record instanceof RegisterBrokerRecord || record instanceof RegisterControllerRecord)) {
      return Json.format(record);
    }
    ObjectNode tree = Json.MAPPER.valueToTree(record);
    for (String field : List.of("endPoints", "features")) {
      tree.put(
          field,
          tree.required(field)
              .valueStream()
              .map(JsonNode::toString)
              .sorted()
              .collect(Collectors.joining()));
    }
    return tree.toString();
  }
}
