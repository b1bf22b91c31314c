package io.towline.protocol;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/**
 * The bytes of record batches, in memory or in a file. Buffers are garbage collected; nothing is
 * reference counted.
 */
public sealed interface Records {
  Memory EMPTY = new Memory(ByteBuffer.allocate(0));

  /** Returns the remaining bytes of {@code buffers}, in order, without a copy. */
  static Records concatenate(List<ByteBuffer> buffers) {
    return switch (buffers.size()) {
      case 0 -> EMPTY;
      case 1 -> new Memory(buffers.getFirst());
      default -> new Composite(buffers);
    };
  }

  int sizeBytes();

  /** Appends the bytes to {@code target}. */
  void copyTo(ByteBuffer target);

  /** Returns the bytes in a buffer with its own position. All but {@link Memory} copy them. */
  ByteBuffer toBuffer();

  private static ByteBuffer copyToHeap(Records records) {
    ByteBuffer buffer = ByteBuffer.allocate(records.sizeBytes());
    records.copyTo(buffer);
    return buffer.flip();
  }

  /**
   * The remaining bytes of {@code buffer}. Readers must not change its position. Decoding yields
   * this kind.
   */
  record Memory(ByteBuffer buffer) implements Records {
    @Override
    public int sizeBytes() {
      return buffer.remaining();
    }

    @Override
    public void copyTo(ByteBuffer target) {
      target.put(toBuffer());
    }

    @Override
    public ByteBuffer toBuffer() {
      return buffer.slice();
    }
  }

  /** The remaining bytes of several buffers, which are encoded without being joined first. */
  record Composite(List<ByteBuffer> buffers) implements Records {
    @Override
    public int sizeBytes() {
      int sizeBytes = 0;
      for (ByteBuffer buffer : buffers) {
        sizeBytes += buffer.remaining();
      }
      return sizeBytes;
    }

    @Override
    public void copyTo(ByteBuffer target) {
      buffers.forEach(buffer -> target.put(buffer.slice()));
    }

    @Override
    public ByteBuffer toBuffer() {
      return copyToHeap(this);
    }
  }

  /** A file region, which the network layer sends without copying where it can. */
  record File(FileChannel channel, long position, int sizeBytes) implements Records {
    @Override
    public void copyTo(ByteBuffer target) {
      ByteBuffer region = target.slice(target.position(), sizeBytes);
      try {
        while (region.hasRemaining()) {
          if (channel.read(region, position + region.position()) < 0) {
            throw new EOFException(
                "File ends inside the region position=%d sizeBytes=%d"
                    .formatted(position, sizeBytes));
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      target.position(target.position() + sizeBytes);
    }

    @Override
    public ByteBuffer toBuffer() {
      return copyToHeap(this);
    }
  }
}
