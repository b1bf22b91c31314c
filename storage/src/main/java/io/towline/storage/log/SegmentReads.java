package io.towline.storage.log;

import io.towline.protocol.Records;
import io.towline.storage.EpochCache;
import io.towline.storage.batch.Boundary;
import io.towline.storage.cache.FileCache;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.SegmentScanner;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads what a log no longer caches from its files. Callers hold the log's {@code fileLock}. */
final class SegmentReads {
  private static final int SEEK_WINDOW_BYTES = 16 << 10;

  private SegmentReads() {}

  /** Returns the start of the batch that holds {@code offset}. Requires the log's monitor. */
  static Boundary findBoundary(Log log, Segment segment, long offset) throws IOException {
    if (segment.getCache().contains(offset)) {
      return segment.getCache().findBoundary(offset);
    }
    Boundary floor = segment.findFloor(offset);
    try (FileCache.Lease lease = log.files.openForRead(segment.getPath())) {
      var scanner =
          new SegmentScanner(
              lease.getFile(),
              segment.getPath(),
              floor,
              segment.getWrittenBytes(),
              SEEK_WINDOW_BYTES);
      scanner.seek(offset);
      return scanner.getBoundary();
    }
  }

  /** Implements {@link Log#read}, without holding the log's monitor during I/O. */
  static ByteBuffer readBatches(
      Log log, long offset, long maxOffset, int maxBytes, boolean minOneBatch) throws IOException {
    Segment segment;
    Boundary floor;
    int limit;
    long truncationCount;
    long segmentEndOffset;
    EpochCache expectedEpochs;
    synchronized (log) {
      Records cached = log.readCached(offset, maxOffset, maxBytes, minOneBatch);
      if (cached != null) {
        return cached.toBuffer();
      }
      segment = log.segments.find(offset);
      floor = segment.findFloor(offset);
      limit = segment.getWrittenBytes();
      truncationCount = log.segments.getTruncationCount();
      segmentEndOffset = segment.getEndOffset();
      expectedEpochs = log.getEpochs();
    }
    try (FileCache.Lease lease = log.files.openForRead(segment.getPath())) {
      var scanner =
          new SegmentScanner(lease.getFile(), segment.getPath(), floor, limit, SEEK_WINDOW_BYTES);
      ByteBuffer batches;
      try {
        scanner.seek(offset);
        batches = scanner.read(maxOffset, maxBytes, minOneBatch, expectedEpochs, segmentEndOffset);
      } catch (IOException e) {
        log.onReadFailure(segment, offset, e);
        throw e;
      }
      synchronized (log) {
        if (truncationCount == log.segments.getTruncationCount()) {
          segment.addReadHint(scanner.getBoundary());
        }
      }
      return batches;
    }
  }
}
