package io.towline.storage.log;

import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.Boundary;
import io.towline.storage.cache.FileCache;
import io.towline.storage.cache.TailCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentList;
import io.towline.storage.segment.SegmentWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A log of record batches in stock Kafka's segment layout. Thread-safe.
 *
 * <p>Every change takes effect in memory at once and reaches the disk, in order, at the next {@link
 * #flush}, which may run concurrently with changes and reads.
 *
 * <p>Lock order: {@code writeLock}, {@code fileLock}, the monitor. No I/O happens inside the
 * monitor.
 */
public sealed class Log implements Closeable permits PartitionLog {
  /** The directory of the metadata log, under {@code metadata.log.dir}. */
  public static final String METADATA_DIRECTORY_NAME = "__cluster_metadata-0";

  private static final int MAX_OPEN_FILE_COUNT = 16;
  public static final int SCAN_BYTES = 256 << 10;

  final FileCache files;
  final Path directory;

  /** Held while files change. */
  final Lock writeLock = new ReentrantLock();

  /** Readers of files share it, and whoever removes bytes from a file excludes them. */
  final ReadWriteLock fileLock = new ReentrantReadWriteLock();

  final SegmentWriter writer;
  final SegmentList segments;
  final LogFlusher flusher = new LogFlusher(this);
  private final LogConfig config;
  private final @Nullable String damage;

  /** The lowest end offset since the running flush collected its changes. */
  long flushingEndOffset;

  volatile long durableEndOffset;
  long version;

  Log(FileCache files, Path directory, Uuid topicId, LogConfig config, LogLoader loaded) {
    this.files = files;
    this.directory = directory;
    this.config = config;
    damage = loaded.getDamage();
    segments = new SegmentList(directory, loaded.getSegments(), loaded.getEpochs());
    writer =
        new SegmentWriter(
            files, directory, topicId, config.preallocateBytes(), fileLock.writeLock(), loaded);
  }

  public final Path getDirectory() {
    return directory;
  }

  public final SegmentList getSegments() {
    return segments;
  }

  /**
   * Loads the longest valid prefix of the log in {@code directory}, checking every batch. No file
   * changes before the first {@link #flush}, so the caller can record {@link #getDamage} first, or
   * only read.
   *
   * @param durableOffset an end offset that is known to have been flushed, or 0. The first flush
   *     writes the last segment again from there, since an earlier sync may have failed.
   */
  public static Log open(
      Disk disk, Path directory, Uuid topicId, LogConfig config, long durableOffset)
      throws IOException {
    var loader = new LogLoader(disk, directory, false, durableOffset);
    if (disk.exists(directory)) {
      loader.load(0);
    }
    var log = new Log(new FileCache(disk, MAX_OPEN_FILE_COUNT), directory, topicId, config, loader);
    log.segments.getLast().setNeedsSync(true);
    log.durableEndOffset = Math.min(durableOffset, log.getEndOffset());
    log.truncate(loader.getSuspectOffset());
    return log;
  }

  /**
   * Returns why the loaded log may lack flushed records. A torn tail is not damage, and a log that
   * was cut short looks like one: compare {@link #getEndOffset} with a record kept elsewhere.
   */
  public final Optional<String> getDamage() {
    return Optional.ofNullable(damage);
  }

  /** Returns the offset of the first local record. */
  public final long getStartOffset() {
    return segments.getStartOffset();
  }

  public final long getEndOffset() {
    return segments.getEndOffset();
  }

  /** Returns the offset below which all records survive a power loss. Truncation lowers it. */
  public final long getDurableEndOffset() {
    return durableEndOffset;
  }

  public final EpochCache getEpochs() {
    return segments.getEpochs();
  }

  public final synchronized long getSizeBytes() {
    return segments.getSizeBytes();
  }

  /**
   * Appends whole batches whose offsets and epochs are set and whose checksums the caller has
   * checked. The log may keep {@code batches}, so its bytes must not change afterwards.
   *
   * @throws IllegalArgumentException if a batch is incomplete or its offset or epoch is below the
   *     log's; nothing is appended then
   */
  public final synchronized void append(ByteBuffer batches) {
    if (batches.hasRemaining()) {
      segments.append(batches, getSegmentBytes(), getSegmentMs(), areAppendsTransient());
      version++;
      onAppend(batches);
    }
  }

  /**
   * Removes every batch that has a record at or after {@code offset}, and returns the new end
   * offset. Reads the disk if that batch is no longer cached.
   */
  public final long truncate(long offset) throws IOException {
    while (!truncateIfLocated(offset)) {
      prepareTruncation(offset);
    }
    return getEndOffset();
  }

  /** Reads where the batch that holds {@code offset} starts, for a truncation without I/O. */
  public final void prepareTruncation(long offset) throws IOException {
    fileLock.readLock().lock();
    try {
      SegmentReads.locateBatch(this, offset);
    } finally {
      fileLock.readLock().unlock();
    }
  }

  /** Truncates and returns true, unless only the disk has the position of {@code offset}. */
  final synchronized boolean truncateIfLocated(long offset) {
    if (offset < segments.getStartOffset()) {
      restartAt(offset);
    } else if (offset < segments.getEndOffset()) {
      Segment segment = segments.find(offset);
      Boundary end = segment.findBatchStart(offset);
      if (end == null) {
        return false;
      }
      if (end.offset() < segments.getStartOffset()) {
        restartAt(end.offset());
      } else {
        segments.truncate(segment, end);
        recordRemoval(false);
      }
    }
    return true;
  }

  /** Discards all records and continues as an empty log at {@code offset}. */
  public final synchronized void restartAt(long offset) {
    segments.restartAt(offset);
    recordRemoval(true);
  }

  /**
   * Raises the start offset to {@code offset}, at most to the end offset, and deletes the segments
   * below it. A standalone log reopens at the base offset of its first remaining segment.
   */
  public final synchronized void deletePrefix(long offset) {
    if (Math.min(offset, segments.getEndOffset()) > segments.getStartOffset()) {
      segments.deletePrefix(Math.min(offset, segments.getEndOffset()));
      recordRemoval(false);
    }
  }

  public final synchronized boolean startsSegment(long offset) {
    return segments.find(offset).getBaseOffset() == offset;
  }

  /** Starts a new segment, unless the last one is empty. */
  public final synchronized void roll() {
    segments.roll();
  }

  /**
   * Returns whole batches, from the one that holds {@code offset} up to those that end at {@code
   * maxOffset}, within {@code maxBytes}. The result may be shorter than those limits allow, and is
   * empty if {@code offset} is outside the log. Its bytes never change and must not be modified.
   *
   * @param minOneBatch whether to return the first batch even if it exceeds {@code maxBytes}
   * @throws CorruptLogException if the first batch on disk is invalid
   */
  public final ByteBuffer read(long offset, long maxOffset, int maxBytes, boolean minOneBatch)
      throws IOException {
    Records cached = readCached(offset, maxOffset, maxBytes, minOneBatch);
    if (cached != null) {
      return cached.toBuffer();
    }
    try (var read =
        VerifiedRead.open(
            this,
            offset,
            maxOffset,
            maxBytes,
            minOneBatch,
            /* usesPageCache= */ true,
            ByteBuffer::allocate)) {
      return read.getBatches();
    }
  }

  /** Returns what {@link #read} would, without a copy, or null if that needs the disk. */
  public final synchronized @Nullable Records readCached(
      long offset, long maxOffset, int maxBytes, boolean minOneBatch) {
    if (offset < segments.getStartOffset()
        || offset >= Math.min(maxOffset, segments.getEndOffset())) {
      return Records.EMPTY;
    }
    TailCache cache = segments.find(offset).getCache();
    return cache.contains(offset) ? cache.read(offset, maxOffset, maxBytes, minOneBatch) : null;
  }

  /**
   * Passes each batch from the one that holds {@code offset} to the current end.
   *
   * @throws UnreadableLogException also if a repair may have removed a tombstone or a marker of
   *     batches that {@code action} had already received
   */
  public final void forEachBatch(long offset, Consumer<ByteBuffer> action) throws IOException {
    long importCount = segments.getImportedCompactionCount();
    var cursor = new BatchCursor(this, offset, getEndOffset());
    for (ByteBuffer batch = cursor.next(); batch != null; batch = cursor.next()) {
      action.accept(batch);
    }
    if (importCount != segments.getImportedCompactionCount()) {
      throw new UnreadableLogException(directory + " was repaired during the read", null);
    }
  }

  /** Returns the first record below {@code maxOffset} with at least {@code timestamp}. */
  public final Optional<TimestampedOffset> findByTimestamp(long timestamp, long maxOffset)
      throws IOException {
    return TimestampSearch.findFirst(this, timestamp, maxOffset);
  }

  /** Returns the first record below {@code maxOffset} that has the greatest timestamp. */
  public final Optional<TimestampedOffset> findMaxTimestamp(long maxOffset) throws IOException {
    return TimestampSearch.findMax(this, maxOffset);
  }

  /**
   * Makes all earlier changes durable and returns {@link #getDurableEndOffset}. After one failure
   * every call fails, because a later sync proves nothing about the bytes of a failed one.
   */
  public long flush() throws IOException {
    flusher.write(true);
    synchronized (this) {
      segments.evict(config.cacheBytes());
    }
    return durableEndOffset;
  }

  /** Releases the files and removes preallocated space. Changes that were not flushed are lost. */
  @Override
  public void close() throws IOException {
    flusher.close();
  }

  int getSegmentBytes() {
    return config.segmentBytes();
  }

  long getSegmentMs() {
    return config.segmentMs();
  }

  /** Whether written batches are likely to be read soon. */
  boolean usesPageCache() {
    return true;
  }

  /** Whether a flush follows the next append, and evicts its batches. Inside the monitor. */
  boolean areAppendsTransient() {
    return false;
  }

  /** Called inside the monitor after an append. */
  void onAppend(ByteBuffer batches) {}

  /** Called inside the monitor after records were removed from either end. */
  void onRemoval(boolean isRestart) {}

  /** Called when the bytes of {@code segment} at {@code offset} are invalid or unreadable. */
  void onReadFailure(Segment segment, long offset, IOException failure) {}

  /** Called before a write collects its changes, with the {@code writeLock}. */
  void prepareIndexes(boolean syncs) {}

  /** Called before files change; {@code removes} tells whether they will lose bytes. */
  void beforeWrite(boolean removes) throws IOException {}

  /** Removes the renamed file of a segment below the start offset. */
  void removeExpiredFile(Path path) throws IOException {
    // A standalone log stores no start offset, so only deletions in order leave no gap.
    files.getDisk().delete(path);
    writer.syncRenames();
  }

  /** Called inside the monitor once the files durably hold {@code revision}. */
  void onFlush(Revision revision) {
    durableEndOffset = flushingEndOffset;
  }

  /** Returns the segment's changes, or null if its file need not be touched. Inside the monitor. */
  SegmentWriter.@Nullable Write collectWrite(Segment segment, boolean syncs) {
    return segments.collectWrite(segment, null);
  }

  /** Makes the next flush sync every segment. */
  public final synchronized void markUnsynced() {
    segments.copySegments().forEach(segment -> segment.setNeedsSync(true));
  }

  public final synchronized Revision getRevision() {
    return new Revision(
        version, segments.getStartOffset(), segments.getEndOffset(), segments.getLastRecordEpoch());
  }

  private void recordRemoval(boolean isRestart) {
    version++;
    flushingEndOffset = Math.min(flushingEndOffset, segments.getEndOffset());
    durableEndOffset = Math.min(durableEndOffset, segments.getEndOffset());
    onRemoval(isRestart);
  }
}
