package io.towline.storage.log;

import io.towline.protocol.Records;
import io.towline.storage.EpochCache;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.batch.Boundary;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.segment.GapRange;
import io.towline.storage.segment.IndexFile;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentScanner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Reads what a log no longer caches from its files, without holding its monitor during I/O. Callers
 * hold the log's {@code fileLock}.
 */
final class SegmentReads {
  private static final int SEEK_WINDOW_BYTES = 16 << 10;

  /** A read of this size uses the device well without the kernel's readahead. */
  private static final int MIN_BULK_READ_BYTES = 512 << 10;

  /** What a read of {@code offset} needs from inside the log's monitor. */
  record Plan(
      Segment segment,
      Boundary floor,
      boolean needsIndexFile,
      int limit,
      long segmentEndOffset,
      EpochCache epochs,
      List<GapRange> gapRanges,
      long truncationCount) {
    static Plan create(Log log, long offset) {
      Segment segment = log.segments.find(offset);
      Boundary floor = segment.findFloor(offset);
      return new Plan(
          segment,
          floor,
          floor.offset() != offset && segment.getIndex().hasUnloadedEntriesAt(offset),
          segment.getWrittenBytes(),
          segment.getEndOffset(),
          log.getEpochs(),
          segment.getGaps().getRanges(),
          log.segments.getTruncationCount());
    }

    SegmentScanner openScanner(Log log, long offset, FileCache.Lease lease) {
      Boundary start = StoredIndexes.findFloor(log, this, offset);
      return new SegmentScanner(
          lease.getFile(), segment.getPath(), start, limit, SEEK_WINDOW_BYTES, gapRanges);
    }
  }

  private SegmentReads() {}

  /** Implements {@link Log#prepareTruncation}. */
  static void locateBatch(Log log, long offset) throws IOException {
    Plan plan;
    synchronized (log) {
      if (log.readCached(offset, Long.MAX_VALUE, 0, false) != null) {
        return;
      }
      plan = Plan.create(log, offset);
    }
    try (FileCache.Lease lease = log.files.openForRead(plan.segment.getPath())) {
      SegmentScanner scanner = plan.openScanner(log, offset, lease);
      scanner.seek(offset);
      synchronized (log) {
        if (plan.truncationCount == log.segments.getTruncationCount()) {
          plan.segment.saveBatchStart(offset, scanner.getBoundary());
        }
      }
    } catch (IOException e) {
      throw reportFailure(log, plan, offset, e);
    }
  }

  /** Implements {@link VerifiedRead#open}. */
  static VerifiedRead readBatches(
      Log log,
      long offset,
      long maxOffset,
      int maxBytes,
      boolean minOneBatch,
      boolean usesPageCache,
      IntFunction<ByteBuffer> allocator)
      throws IOException {
    Plan plan;
    synchronized (log) {
      Records cached = log.readCached(offset, maxOffset, maxBytes, minOneBatch);
      if (cached != null) {
        return new VerifiedRead(log, cached.toBuffer(), null);
      }
      plan = Plan.create(log, offset);
    }
    try (FileCache.Lease lease = log.files.openForRead(plan.segment.getPath())) {
      SegmentScanner scanner = plan.openScanner(log, offset, lease);
      boolean isBuffered =
          usesPageCache && !isColdBulkRead(lease.getFile(), scanner.getBoundary(), plan, maxBytes);
      scanner.setUsesPageCache(isBuffered);
      scanner.seek(offset);
      ByteBuffer batches =
          scanner.read(
              maxOffset, maxBytes, minOneBatch, plan.epochs, plan.segmentEndOffset, allocator);
      synchronized (log) {
        if (plan.truncationCount == log.segments.getTruncationCount()) {
          plan.segment.addReadHint(scanner.getBoundary());
        }
      }
      if (!isBuffered) {
        // A transfer from the file would read it again.
        return new VerifiedRead(log, batches, null);
      }
      Boundary end = scanner.getBoundary();
      return new VerifiedRead(
          log,
          batches,
          new VerifiedRead.Source(
              lease.retain(),
              end.position() - batches.remaining(),
              end.offset(),
              plan.truncationCount));
    } catch (IOException e) {
      throw reportFailure(log, plan, offset, e);
    }
  }

  /** Queues the repair of the segment, whether it is invalid, unreadable or missing. */
  private static UnreadableLogException reportFailure(
      Log log, Plan plan, long offset, IOException failure) {
    UnreadableLogException reported =
        failure instanceof UnreadableLogException unreadable
            ? unreadable
            : new UnreadableLogException(
                "Cannot read %s: %s".formatted(plan.segment.getPath(), failure),
                failure,
                // A failed open, as at the limit of descriptors, shows no damage in the file.
                failure instanceof FileSystemException || failure instanceof ClosedChannelException
                    ? null
                    : plan.segment.getSibling(IndexFile.SUFFIX));
    log.onReadFailure(plan.segment, offset, reported);
    return reported;
  }

  /**
   * The readahead of such a read would queue megabytes before the next sync, and displace recent
   * records from the page cache. See journal/decisions/storage/reads-from-segments.md.
   */
  private static boolean isColdBulkRead(DiskFile file, Boundary start, Plan plan, int maxBytes)
      throws IOException {
    int sizeBytes = Math.min(maxBytes, plan.limit - start.position());
    return sizeBytes >= MIN_BULK_READ_BYTES && !file.isCached(start.position(), sizeBytes);
  }
}
