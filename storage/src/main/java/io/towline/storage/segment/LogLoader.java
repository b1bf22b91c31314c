package io.towline.storage.segment;

import io.towline.storage.EpochCache;
import io.towline.storage.batch.Batches;
import io.towline.storage.batch.Boundary;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.ZeroFillingFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the longest valid prefix of a log directory, without changing any file. */
public final class LogLoader {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final Pattern SEGMENT_NAME = Pattern.compile("(0\\d{19})\\.log");

  /**
   * Stock's derived files would go stale under Towline, and stock rebuilds those that are absent.
   * The rest remain from an interrupted deletion, compaction or truncation.
   */
  private static final Pattern OBSOLETE_NAME =
      Pattern.compile(
          "leader-epoch-checkpoint|\\d{20}\\.((index|timeindex|txnindex|snapshot)(\\.\\w+)?"
              + "|log\\.(deleted|cleaned|truncated))");

  /** Closes a gap between two segments of a log that stock wrote. */
  public interface GapFiller {
    /**
     * Writes a segment from the end of {@code previous} to {@code endOffset}, or returns null if
     * the gap is damage.
     */
    @Nullable Segment fillGap(Segment previous, long endOffset) throws IOException;
  }

  /** The valid segments, in offset order. */
  final List<Segment> segments = new ArrayList<>();

  /** The files to delete, in order, before anything is written. */
  final List<Path> obsoleteFiles = new ArrayList<>();

  EpochCache epochs = EpochCache.EMPTY;

  /** What is wrong beyond a torn tail. */
  @Nullable String damage;

  /** The offset from which the loaded batches cannot be trusted. */
  long suspectOffset = Long.MAX_VALUE;

  private final List<Path> segmentFiles = new ArrayList<>();
  private boolean hasLoaded;
  private boolean unloadsIndexes;
  private GapFiller gapFiller = (_, _) -> null;
  private final TreeSet<Long> baseOffsets = new TreeSet<>();
  private final Disk disk;
  private final Path directory;
  private final boolean isPartitionLog;
  private final long durableOffset;

  /**
   * Creates a loader that has found nothing yet.
   *
   * @param isPartitionLog whether compaction may have left gaps, and index files may replace a scan
   * @param durableOffset the offset below which a sync is known to have succeeded
   */
  public LogLoader(Disk disk, Path directory, boolean isPartitionLog, long durableOffset) {
    this.disk = disk;
    this.directory = directory;
    this.isPartitionLog = isPartitionLog;
    this.durableOffset = durableOffset;
  }

  public void setGapFiller(GapFiller gapFiller) {
    this.gapFiller = gapFiller;
  }

  /** Makes {@link #load} free the index entries that the index files hold. */
  public void enableIndexUnloading() {
    unloadsIndexes = true;
  }

  public @Nullable String getDamage() {
    return damage;
  }

  public EpochCache getEpochs() {
    return epochs;
  }

  public List<Segment> getSegments() {
    return segments;
  }

  public long getSuspectOffset() {
    return suspectOffset;
  }

  /** Returns every segment file from the start offset on, valid or not, in offset order. */
  public List<Path> getSegmentFiles() {
    return segmentFiles;
  }

  /** Returns whether a directory at this path belongs to the log. A new partition's does not. */
  public boolean ownsDirectory() {
    return hasLoaded || !isPartitionLog;
  }

  /** Loads the segments, except those below {@code startOffset}, which are deleted in any order. */
  public void load(long startOffset) throws IOException {
    hasLoaded = true;
    List<Path> paths = disk.list(directory);
    Set<Path> indexFiles = new HashSet<>();
    var candidates = new ArrayList<Segment>();
    for (Path path : paths) {
      String name = path.getFileName().toString();
      Matcher segmentName = SEGMENT_NAME.matcher(name);
      if (segmentName.matches()) {
        candidates.add(new Segment(directory, Long.parseUnsignedLong(segmentName.group(1))));
      } else if (name.endsWith(IndexFile.SUFFIX)) {
        indexFiles.add(path);
      } else if (OBSOLETE_NAME.matcher(name).matches()) {
        obsoleteFiles.add(path);
      }
    }
    while (candidates.size() > 1
        && candidates.get(1).baseOffset <= startOffset
        && candidates.get(1).baseOffset > 0) {
      obsoleteFiles.add(candidates.removeFirst().path);
    }
    candidates.forEach(segment -> segmentFiles.add(segment.path));
    candidates.forEach(segment -> baseOffsets.add(segment.baseOffset));
    var rejected = new ArrayList<Path>();
    for (Segment segment : candidates) {
      fillGapBefore(segment);
      if (canFollow(segment)) {
        Path indexFile = segment.getSibling(IndexFile.SUFFIX);
        loadSegment(segment, indexFiles.contains(indexFile), segment == candidates.getLast());
        if (segment.indexedBytes > 0) {
          indexFiles.remove(indexFile);
          if (unloadsIndexes) {
            segment.unloadIndex();
          }
        }
      } else {
        rejected.add(segment.path);
      }
    }
    obsoleteFiles.addAll(indexFiles.stream().sorted().toList());
    obsoleteFiles.addAll(rejected.reversed());
  }

  private void fillGapBefore(Segment segment) throws IOException {
    if (segments.isEmpty() || damage != null) {
      return;
    }
    Segment previous = segments.getLast();
    Segment filler =
        previous.endOffset < segment.baseOffset && previous.sizeBytes == previous.fileBytes
            ? gapFiller.fillGap(previous, segment.baseOffset)
            : null;
    if (filler != null) {
      if (previous.sizeBytes == 0) {
        // The filler has replaced this segment's file.
        segments.removeLast();
      }
      loadSegment(filler, /* hasIndexFile= */ false, /* isLast= */ false);
    }
  }

  private boolean canFollow(Segment segment) {
    if (segments.isEmpty()) {
      return segment.baseOffset >= 0;
    }
    long endOffset = segments.getLast().endOffset;
    if (isPartitionLog && segment.baseOffset < endOffset) {
      // Compaction merged this segment into the previous one and was interrupted.
      return false;
    }
    if (damage == null && segment.baseOffset != endOffset) {
      damage = "%s follows a segment that ends at offset=%d".formatted(segment.path, endOffset);
    }
    return damage == null;
  }

  private void loadSegment(Segment segment, boolean hasIndexFile, boolean isLast)
      throws IOException {
    segments.add(segment);
    try (DiskFile file = disk.openForRead(segment.path)) {
      segment.fileBytes = file.getSize();
      IndexFile.Loaded indexed =
          isPartitionLog && hasIndexFile ? IndexFile.load(disk, segment) : IndexFile.Loaded.NONE;
      for (EpochCache.Entry entry : indexed.epochs().entries()) {
        assignEpoch(segment, entry.epoch(), entry.startOffset());
      }
      // In a partition log, an unreadable sector is damage like an invalid one.
      scanBatches(
          segment,
          isPartitionLog ? new ZeroFillingFile(file) : file,
          indexed.listExpectedRanges(),
          isLast && !isPartitionLog);
      segment.gaps.closeRange();
      if (segment.sizeBytes < segment.indexedBytes) {
        // The index file covers damage, so it is obsolete.
        segment.indexedBytes = 0;
      }
      segment.writtenBytes = segment.sizeBytes;
      if (segment.sizeBytes < segment.fileBytes) {
        segment.truncate(new Boundary(segment.endOffset, segment.sizeBytes));
        // A partition log's recovery point decides instead, and its tail may be any size.
        if (damage == null
            && !isPartitionLog
            && !(isLast && TornTailDetector.isTorn(file, segment.sizeBytes, segment.endOffset))) {
          damage =
              "%s has an invalid batch at position=%d, offset=%d"
                  .formatted(segment.path, segment.sizeBytes, segment.endOffset);
        }
      }
    }
  }

  private void scanBatches(
      Segment segment, DiskFile file, List<GapRange> gapRanges, boolean findsUnverified)
      throws IOException {
    var start = new Boundary(segment.endOffset, segment.sizeBytes);
    long limit = Math.min(segment.fileBytes, Integer.MAX_VALUE);
    var scanner = new SegmentScanner(file, segment.path, start, limit, WINDOW_BYTES, gapRanges);
    while (damage == null && scanner.hasHeader() && scanner.hasTrustedSize()) {
      ByteBuffer batch = scanner.peekBatch();
      long baseOffset = Batches.getBaseOffset(batch, 0);
      if (!Batches.hasValidChecksum(batch, 0)
          || (!isPartitionLog && baseOffset != segment.endOffset)
          || !scanner.hasValidOffsets(endOffset -> isValidEnd(segment, endOffset))
          || !assignEpoch(segment, Batches.getEpoch(batch, 0), baseOffset)) {
        return;
      }
      if (findsUnverified && Batches.getEndOffset(batch, 0) > durableOffset) {
        segment.unverifiedPosition = Math.min(segment.unverifiedPosition, segment.sizeBytes);
        segment.needsSync = true;
      }
      segment.addBatch(batch, 0);
      scanner.advance();
    }
  }

  /**
   * Only a segment that compaction has merged extends past the next, and then up to a later one.
   */
  private boolean isValidEnd(Segment segment, long endOffset) {
    Long nextBaseOffset = baseOffsets.higher(segment.baseOffset);
    return nextBaseOffset == null || endOffset <= nextBaseOffset || baseOffsets.contains(endOffset);
  }

  private boolean assignEpoch(Segment segment, int epoch, long offset) {
    if (epoch >= epochs.getLastEpoch()) {
      epochs = epochs.assign(epoch, offset);
      return true;
    }
    // The checksum does not cover epochs, so the flipped one may be the earlier, greater one.
    suspectOffset = epochs.entries().isEmpty() ? offset : epochs.entries().getLast().startOffset();
    damage =
        "%s has epoch=%d after epoch=%d at offset=%d"
            .formatted(segment.path, epoch, epochs.getLastEpoch(), offset);
    return false;
  }
}
