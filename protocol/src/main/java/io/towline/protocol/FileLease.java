package io.towline.protocol;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A region of a log's file that stays open until {@link #release}. Thread-safe. */
public interface FileLease {
  /** The unit of {@link #readChunk}. A socket usually accepts a whole one. */
  int CHUNK_BYTES = 64 << 10;

  Records.File region();

  /**
   * Reads the region's bytes from {@code chunkIndex * CHUNK_BYTES} on into the start of {@code
   * buffer}, and returns them. Throws if they have changed since the region was leased.
   */
  default ByteBuffer readChunk(int chunkIndex, ByteBuffer buffer) throws IOException {
    int startIndex = chunkIndex * CHUNK_BYTES;
    int sizeBytes = Math.min(CHUNK_BYTES, region().sizeBytes() - startIndex);
    try {
      new Records.File(region().channel(), region().position() + startIndex, sizeBytes)
          .copyTo(buffer.clear());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return buffer.flip();
  }

  /** Returns false once the region may hold other bytes than when it was leased. */
  boolean isValid();

  /** Whether the file was deleted or replaced, so that this lease keeps its disk space in use. */
  boolean isObsolete();

  void release();
}
