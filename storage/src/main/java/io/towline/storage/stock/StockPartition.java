package io.towline.storage.stock;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.log.Log;
import io.towline.storage.log.StateFile;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.recovery.QuarantineWriter;
import io.towline.storage.segment.DirectoryNames;
import io.towline.storage.segment.EpochStarts;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentScanner;
import io.towline.storage.segment.StockIndexes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that convert one partition directory. Each can be repeated, and leaves a log that stock
 * can open.
 */
record StockPartition(Disk disk, Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(StockPartition.class);

  private static final Pattern OFFSET_FILE_NAME = Pattern.compile("(0\\d{19})(\\..+)");

  /** The length of the smallest message in format 0. */
  private static final int MIN_LEGACY_LENGTH = 14;

  /** Returns the size of the segments, and throws if one starts in a format before magic 2. */
  long inspectSegments() throws IOException {
    long sizeBytes = 0;
    for (var segment : listFiles(".log").entrySet()) {
      try (DiskFile file = disk.openForRead(segment.getValue())) {
        sizeBytes += file.getSize();
        if (file.getSize() > RecordBatch.MAGIC_INDEX
            && isLegacyHeader(file.read(0, RecordBatch.MAGIC_INDEX + 1), segment.getKey())) {
          throw new IOException(
              "%s has records in a format from before Kafka 0.11, which Towline does not read. Delete or copy them first"
                  .formatted(segment.getValue()));
        }
      } catch (NoSuchFileException _) {
        // A running stock broker has deleted the segment.
      }
    }
    return sizeBytes;
  }

  /** Deletes the files of an earlier Towline run, and completes an interrupted compaction. */
  void prepareScan() throws IOException {
    deleteFiles(DirectoryNames.TOWLINE_FILE_NAME);
    // Stock renames its output from .cleaned to .swap in descending order, and then removes the
    // input.
    NavigableMap<Long, Path> unfinished = listFiles(".log.cleaned");
    NavigableMap<Long, Path> swaps = listFiles(".log.swap");
    for (var swap : swaps.descendingMap().entrySet()) {
      if (unfinished.floorKey(swap.getKey()) == null) {
        replaceSegments(swap.getKey(), swap.getValue());
      } else {
        disk.delete(swap.getValue());
      }
      disk.syncDirectory(directory);
    }
  }

  /**
   * Converts stock's indexes, and returns the bytes that {@link #scanSegments} then skips. Requires
   * a clean shutdown.
   */
  long convertIndexes(long checkpointedStartOffset) throws IOException {
    EpochCache epochs = readEpochs();
    long indexedBytes = 0;
    for (long baseOffset : listFiles(".log").keySet()) {
      indexedBytes +=
          StockIndexes.convertIndexes(
              disk, new Segment(directory, baseOffset), epochs, checkpointedStartOffset);
    }
    return indexedBytes;
  }

  /**
   * Saves stock's producers and aborted transactions as the state at the end of {@code extent}.
   * Returns false if they are unusable, so that the broker replays the log. Requires a clean
   * shutdown.
   */
  boolean convertProducers(Revision extent) throws IOException {
    Path snapshot = new Segment(directory, extent.endOffset()).getSibling(".snapshot");
    if (!disk.exists(snapshot)) {
      return false;
    }
    Optional<byte[]> state =
        StockProducers.encode(disk.readAll(snapshot), readTransactionIndexes(Long.MAX_VALUE));
    if (state.isPresent()) {
      int epoch =
          extent.endOffset() == extent.startOffset() ? EpochCache.NO_EPOCH : extent.lastEpoch();
      StateFile.write(disk, directory, new StateSnapshot(extent.endOffset(), state.get()), epoch);
    }
    return state.isPresent();
  }

  /**
   * Saves the producers of the batches below {@code startOffset} that retention has not removed
   * yet. Stock writes no snapshot for a log that DeleteRecords has emptied.
   *
   * @param compactedOffset stock has compacted the log below this offset
   */
  void convertDeletedBatches(
      long startOffset, long compactedOffset, Supplier<ConvertedStartState.Builder> builders)
      throws IOException {
    // Compaction keeps each producer's last batch, but any other gap may have held it.
    var segments = new ArrayDeque<Segment>();
    long nextOffset = startOffset;
    for (var file : listFiles(".log").headMap(startOffset, false).reversed().entrySet()) {
      if (nextOffset > compactedOffset
          && readEndOffset(file.getKey(), file.getValue()) < nextOffset) {
        break;
      }
      segments.addFirst(new Segment(directory, file.getKey()));
      nextOffset = file.getKey();
    }
    ConvertedStartState.Builder builder = builders.get();
    for (Segment segment : segments) {
      forEachValidBatch(
          segment.getBaseOffset(),
          segment.getPath(),
          batch -> {
            if (batch.baseOffset() < startOffset) {
              builder.addBatch(batch);
            }
          });
    }
    byte[] state = builder.encodeState(startOffset);
    if (state.length > 0) {
      ConvertedStartState.writeFile(disk, directory, new StateSnapshot(startOffset, state));
    }
  }

  void forEachValidBatch(long baseOffset, Path path, Consumer<RecordBatch> action)
      throws IOException {
    try (DiskFile file = disk.openForRead(path)) {
      new SegmentScanner(file, path, new Boundary(baseOffset, 0), file.getSize(), Log.SCAN_BYTES)
          .forEachValidBatch(action);
    }
  }

  long readEndOffset(long baseOffset, Path path) throws IOException {
    try (DiskFile file = disk.openForRead(path)) {
      return new SegmentScanner(
              file, path, new Boundary(baseOffset, 0), file.getSize(), Log.SCAN_BYTES)
          .skipToEnd();
    }
  }

  /**
   * Concatenates the {@code .txnindex} files of the segments that start below {@code endOffset}.
   */
  byte[] readTransactionIndexes(long endOffset) throws IOException {
    var content = new ByteArrayOutputStream();
    for (Path path : listFiles(".txnindex").headMap(endOffset).values()) {
      content.writeBytes(disk.readAll(path));
    }
    return content.toByteArray();
  }

  /** Stock rebuilds all indexes of a segment without an offset index, even after a clean stop. */
  boolean hasAllIndexes() throws IOException {
    return listFiles(".index").keySet().equals(listFiles(".log").keySet());
  }

  /**
   * Checks every batch that no index covers, saves the indexes and returns the extent of the valid
   * prefix. Like stock, it keeps the segments after a gap; see {@link GapCheck}.
   *
   * @param recoveryPoint the offset below which stock has synced the log
   */
  Revision scanSegments(long checkpointedStartOffset, long recoveryPoint, long highWatermark)
      throws IOException {
    var loader = new LogLoader(disk, directory, true, 0);
    EpochCache epochs = readEpochs();
    loader.setGapFiller((previous, endOffset) -> {
      LongToIntFunction gapEpochs =
          offset -> Math.max(loader.getEpochs().getLastEpoch(), epochs.getEpochAt(offset));
      return FillerSegments.writeCompactedFiller(disk, previous, endOffset, gapEpochs);
    });
    loader.load(checkpointedStartOffset);
    List<Segment> segments = loader.getSegments();
    if (segments.isEmpty()) {
      return new Revision(0, checkpointedStartOffset, checkpointedStartOffset, EpochCache.NO_EPOCH);
    }
    Segment last = segments.getLast();
    boolean isCut = loader.getDamage() != null || last.getSizeBytes() < last.getFileBytes();
    if ((isCut && last.getEndOffset() < recoveryPoint)
        || loader.getSuspectOffset() != Long.MAX_VALUE) {
      throw new IOException(
          ("%s is invalid at offset=%d, which no crash explains. Start stock Kafka again, or move that"
                  + " directory out of log.dirs so that the replica is fetched from its leader")
              .formatted(directory, last.getEndOffset()));
    }
    boolean isRewritten = false;
    for (Segment segment : segments) {
      isRewritten |= EpochStarts.insertBatches(disk, segment, epochs);
    }
    if (isRewritten) {
      return scanSegments(checkpointedStartOffset, recoveryPoint, highWatermark);
    }
    if (isCut && last.getEndOffset() < highWatermark) {
      // Valid, committed batches can follow the invalid one.
      new QuarantineWriter(disk, directory).saveTail(last);
    }
    if (isCut) {
      moveToStray(listFiles(".log").tailMap(last.getBaseOffset(), false));
    }
    for (Segment segment : segments) {
      if (segment.isIndexOutdated()) {
        IndexFile.write(disk, segment, IndexFile.encode(segment, loader.getEpochs()));
      }
    }
    long startOffset = Math.max(checkpointedStartOffset, segments.getFirst().getBaseOffset());
    return new Revision(
        0,
        startOffset,
        Math.max(startOffset, last.getEndOffset()),
        startOffset < last.getEndOffset()
            ? loader.getEpochs().getLastEpoch()
            : EpochCache.NO_EPOCH);
  }

  /** Deletes stock's indexes, producer snapshots and leader epochs, which would go stale. */
  void deleteDerivedFiles() throws IOException {
    deleteFiles(DirectoryNames.STOCK_FILE_NAME);
  }

  /** Returns no epochs if the file is missing or malformed. */
  EpochCache readEpochs() throws IOException {
    Path path = directory.resolve(LeaderEpochFile.NAME);
    return disk.exists(path) ? LeaderEpochFile.parseEpochs(disk.readAll(path)) : EpochCache.EMPTY;
  }

  private static boolean isLegacyHeader(ByteBuffer header, long baseOffset) {
    byte magic = header.get(RecordBatch.MAGIC_INDEX);
    return (magic == 0 || magic == 1)
        && header.getLong(0) >= baseOffset
        && header.getInt(RecordBatch.LENGTH_INDEX) >= MIN_LEGACY_LENGTH;
  }

  /** Keeps the segments that follow a lost range of offsets. */
  private void moveToStray(NavigableMap<Long, Path> segments) throws IOException {
    if (!segments.isEmpty()) {
      Path stray = DirectoryNames.createStray(disk, directory);
      LOG.error(
          "Moving the segments from offset={} to {}: a crash has removed records before them",
          segments.firstKey(),
          stray);
      for (Path path : segments.descendingMap().values()) {
        disk.rename(path, stray.resolve(path.getFileName()));
      }
    }
  }

  private void replaceSegments(long baseOffset, Path swap) throws IOException {
    long endOffset = readEndOffset(baseOffset, swap);
    NavigableMap<Long, Path> segments = listFiles(".log");
    for (Path input :
        segments.subMap(baseOffset, true, Math.max(endOffset, baseOffset + 1), false).values()) {
      disk.rename(input, input.resolveSibling(input.getFileName() + ".deleted"));
    }
    // Stock rebuilds these for the new segment if it starts next.
    for (String suffix : List.of(".index", ".timeindex", ".txnindex")) {
      disk.delete(new Segment(directory, baseOffset).getSibling(suffix));
    }
    disk.syncDirectory(directory);
    disk.rename(swap, new Segment(directory, baseOffset).getPath());
  }

  /** Returns the files whose names are an offset and {@code suffix}, by that offset. */
  NavigableMap<Long, Path> listFiles(String suffix) throws IOException {
    var files = new TreeMap<Long, Path>();
    for (Path path : disk.list(directory)) {
      Matcher name = OFFSET_FILE_NAME.matcher(path.getFileName().toString());
      if (name.matches() && name.group(2).equals(suffix)) {
        files.put(Long.parseUnsignedLong(name.group(1)), path);
      }
    }
    return files;
  }

  private void deleteFiles(Pattern name) throws IOException {
    for (Path path : disk.list(directory)) {
      if (name.matcher(path.getFileName().toString()).matches()) {
        disk.delete(path);
      }
    }
  }
}
