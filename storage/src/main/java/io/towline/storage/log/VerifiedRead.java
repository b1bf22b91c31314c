package io.towline.storage.log;

import io.towline.protocol.FileLease;
import io.towline.protocol.Records;
import io.towline.storage.cache.FileCache;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Batches that a read has verified, whose file stays open until this is closed. */
public final class VerifiedRead implements Closeable {
  /** Where the batches are in their file, as of the log's {@code truncationCount}. */
  record Source(FileCache.Lease lease, int position, long endOffset, long truncationCount) {}

  private final Log log;
  private final ByteBuffer batches;
  private final @Nullable Source source;

  /** {@code source} is null if the batches come from the cache, or have bypassed the page cache. */
  VerifiedRead(Log log, ByteBuffer batches, @Nullable Source source) {
    this.log = log;
    this.batches = batches;
    this.source = source;
  }

  /** Reads as {@link Log#read} does. {@code allocator} supplies the buffer for uncached batches. */
  public static VerifiedRead open(
      Log log,
      long offset,
      long maxOffset,
      int maxBytes,
      boolean minOneBatch,
      boolean usesPageCache,
      IntFunction<ByteBuffer> allocator)
      throws IOException {
    log.fileLock.readLock().lock();
    try {
      return SegmentReads.readBatches(
          log, offset, maxOffset, maxBytes, minOneBatch, usesPageCache, allocator);
    } finally {
      log.fileLock.readLock().unlock();
    }
  }

  public ByteBuffer getBatches() {
    return batches;
  }

  /**
   * Returns the same bytes as a region of their file, which the caller must release. Returns null
   * if they were not read from a local file, or too many regions are leased. It does the same if
   * they end above {@code committedOffset}: a truncation closes the connections that await a
   * region.
   */
  public @Nullable FileLease leaseRegion(long committedOffset) throws IOException {
    if (source == null || source.endOffset() > committedOffset) {
      return null;
    }
    return source.lease().getFile().getRegion(source.position(), batches.remaining())
                instanceof Records.File region
            && source.lease().tryPin()
        ? new RegionLease(
            log, region, source.lease(), source.truncationCount(), computeChunkChecksums())
        : null;
  }

  @Override
  public void close() throws IOException {
    if (source != null) {
      source.lease().close();
    }
  }

  private IntList computeChunkChecksums() {
    var checksums = new IntArrayList(Math.ceilDiv(batches.remaining(), FileLease.CHUNK_BYTES));
    for (int index = batches.position(); index < batches.limit(); index += FileLease.CHUNK_BYTES) {
      checksums.add(
          computeChecksum(
              batches.slice(index, Math.min(FileLease.CHUNK_BYTES, batches.limit() - index))));
    }
    return checksums;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  private record RegionLease(
      Log log, Records.File region, FileCache.Lease lease, long truncationCount, IntList checksums)
      implements FileLease {
    @Override
    public ByteBuffer readChunk(int chunkIndex, ByteBuffer buffer) throws IOException {
      ByteBuffer chunk = FileLease.super.readChunk(chunkIndex, buffer);
      if (computeChecksum(chunk) != checksums.getInt(chunkIndex)) {
        // The reader's next fetch verifies the segment again, and starts its repair.
        throw new IOException(
            "A segment of %s has changed near position=%d since its verification"
                .formatted(log.directory, region.position() + (long) chunkIndex * CHUNK_BYTES));
      }
      return chunk;
    }

    @Override
    public boolean isValid() {
      synchronized (log) {
        return truncationCount == log.segments.getTruncationCount();
      }
    }

    @Override
    public boolean isObsolete() {
      return lease.isObsolete();
    }

    @Override
    public void release() {
      try {
        lease.unpin();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
