package io.towline.storage.disk;

import io.towline.protocol.Records;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** An open file with positional access. Thread-safe, but an interrupt closes it. */
public interface DiskFile extends Closeable {
  long getSize() throws IOException;

  /** Fills the remainder of {@code target}, or throws {@link java.io.EOFException}. */
  void read(ByteBuffer target, long position) throws IOException;

  /** Like {@link #read(ByteBuffer, long)}, but adds nothing to the page cache. */
  default void readUncached(ByteBuffer target, long position) throws IOException {
    read(target, position);
  }

  /** Returns false if a part of the range is not in the page cache, and can be read without it. */
  default boolean isCached(long position, int sizeBytes) throws IOException {
    return true;
  }

  /** Returns exactly {@code sizeBytes} bytes in a new heap buffer. */
  default ByteBuffer read(long position, int sizeBytes) throws IOException {
    var buffer = ByteBuffer.allocate(sizeBytes);
    read(buffer, position);
    return buffer.flip();
  }

  /** Returns a range for the network layer to send. It is valid while this file is open. */
  Records getRegion(long position, int sizeBytes) throws IOException;

  /** Writes the remainder of {@code source}, without changing its position. */
  void write(ByteBuffer source, long position) throws IOException;

  /**
   * Writes the remainders of {@code sources} one after another, without changing their positions.
   */
  default void write(List<ByteBuffer> sources, long position) throws IOException {
    long next = position;
    for (ByteBuffer source : sources) {
      write(source, next);
      next += source.remaining();
    }
  }

  /**
   * Like {@link #write(List, long)} at the end of the file, for bytes that a sync follows and that
   * are not read soon. It may wait for the device, and still needs that sync.
   */
  default void appendUncached(List<ByteBuffer> sources, long position) throws IOException {
    write(sources, position);
  }

  /** Shortens the file, if it is longer than {@code sizeBytes}. */
  void truncate(long sizeBytes) throws IOException;

  /**
   * Makes the content and size durable, as {@code fdatasync} does. After a failure the unsynced
   * bytes may be lost although reads return them and a second call succeeds.
   */
  void sync() throws IOException;

  /**
   * Writes the bytes from {@code startPosition} to {@code endPosition} at {@code targetPosition} of
   * {@code target}.
   */
  default void copyTo(long startPosition, long endPosition, DiskFile target, long targetPosition)
      throws IOException {
    int chunkBytes = 1 << 20;
    for (long position = startPosition; position < endPosition; position += chunkBytes) {
      target.write(
          read(position, (int) Math.min(chunkBytes, endPosition - position)),
          targetPosition + position - startPosition);
    }
  }
}
