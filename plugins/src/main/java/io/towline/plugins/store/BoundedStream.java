package io.towline.plugins.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The first bytes of another stream. */
final class BoundedStream extends InputStream {
  /** Releases the source, of whose range {@code unreadBytes} remain. */
  interface Closer {
    void closeSource(long unreadBytes) throws IOException;
  }

  private final InputStream source;
  private final Closer closer;
  private long remainingBytes;

  BoundedStream(InputStream source, long sizeBytes, Closer closer) {
    this.source = source;
    this.closer = closer;
    remainingBytes = sizeBytes;
  }

  @Override
  public int read() throws IOException {
    var value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0 || remainingBytes == 0) {
      return length == 0 ? 0 : -1;
    }
    int count = source.read(target, offset, (int) Math.min(length, remainingBytes));
    if (count < 0) {
      throw new EOFException("The object ends %d bytes early".formatted(remainingBytes));
    }
    remainingBytes -= count;
    return count;
  }

  @Override
  public void close() throws IOException {
    closer.closeSource(remainingBytes);
  }
}
