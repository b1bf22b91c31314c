package io.towline.broker.tiered;

import io.towline.storage.remote.RemoteSegment;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Consecutive chunks of a remote segment.
 *
 * @param firstIndex the number of the first chunk in the segment
 */
record SegmentBytes(RemoteSegment segment, int chunkBytes, int firstIndex, List<byte[]> chunks) {
  /** Returns the position in the segment after the last chunk. */
  int getEndPosition() {
    return (int) Math.min(segment.sizeBytes(), (long) (firstIndex + chunks.size()) * chunkBytes);
  }

  /** Returns the bytes at {@code position}, which are a copy only if they span chunks. */
  ByteBuffer slice(int position, int sizeBytes) {
    int index = position % chunkBytes;
    if (index + sizeBytes <= chunkBytes) {
      return ByteBuffer.wrap(chunks.get(position / chunkBytes - firstIndex))
          .slice(index, sizeBytes);
    }
    ByteBuffer copy = ByteBuffer.allocate(sizeBytes);
    copyTo(copy, position, sizeBytes);
    return copy.flip();
  }

  void copyTo(ByteBuffer target, int position, int sizeBytes) {
    for (int next = position; next < position + sizeBytes; ) {
      int count = Math.min(position + sizeBytes - next, chunkBytes - next % chunkBytes);
      target.put(chunks.get(next / chunkBytes - firstIndex), next % chunkBytes, count);
      next += count;
    }
  }
}
