package io.towline.broker.tiered;

import io.towline.storage.remote.RemoteSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive chunks of a remote segment. Read their content only inside {@link #readPinned}.
 *
 * @param firstIndex the number of the first chunk in the segment
 */
record SegmentBytes(RemoteSegment segment, int chunkBytes, int firstIndex, List<Chunk> chunks) {
  /** Reads the bytes. */
  interface Access<T> {
    T readBytes() throws IOException;
  }

  /** Returns the result of {@code access}, or nothing if a chunk's array has been reused. */
  <T> Optional<T> readPinned(Access<T> access) throws IOException {
    List<Chunk> pinned = chunks.stream().filter(Chunk::tryPin).toList();
    try {
      return pinned.size() == chunks.size() ? Optional.of(access.readBytes()) : Optional.empty();
    } finally {
      pinned.forEach(Chunk::unpin);
    }
  }

  /** Returns the position in the segment after the last chunk. */
  int getEndPosition() {
    return (int) Math.min(segment.sizeBytes(), (long) (firstIndex + chunks.size()) * chunkBytes);
  }

  /** Returns the bytes at {@code position}, which are a copy only if they span chunks. */
  ByteBuffer slice(int position, int sizeBytes) {
    int index = position % chunkBytes;
    if (index + sizeBytes <= chunkBytes) {
      return ByteBuffer.wrap(chunks.get(position / chunkBytes - firstIndex).getBytes())
          .slice(index, sizeBytes);
    }
    ByteBuffer copy = ByteBuffer.allocate(sizeBytes);
    copyTo(copy, position, sizeBytes);
    return copy.flip();
  }

  void copyTo(ByteBuffer target, int position, int sizeBytes) {
    for (int next = position; next < position + sizeBytes; ) {
      int count = Math.min(position + sizeBytes - next, chunkBytes - next % chunkBytes);
      target.put(chunks.get(next / chunkBytes - firstIndex).getBytes(), next % chunkBytes, count);
      next += count;
    }
  }
}
