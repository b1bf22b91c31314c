package io.towline.storage.disk;

import io.towline.protocol.Records;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** A read-only view of {@code file} in which an unreadable block has zeros. */
public record ZeroFillingFile(DiskFile file) implements DiskFile {
  private static final int BLOCK_BYTES = 4 << 10;

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    if (tryRead(target, position)) {
      return;
    }
    for (long next = position; target.hasRemaining(); ) {
      int sizeBytes = (int) Math.min(target.remaining(), BLOCK_BYTES - next % BLOCK_BYTES);
      var block = ByteBuffer.allocate(sizeBytes);
      target.put(tryRead(block, next) ? block.flip() : ByteBuffer.allocate(sizeBytes));
      next += sizeBytes;
    }
  }

  @Override
  public Records getRegion(long position, int sizeBytes) throws IOException {
    return new Records.Memory(read(position, sizeBytes));
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    throw new IOException("The view is read-only");
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    throw new IOException("The view is read-only");
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Leaves the position of {@code target} unchanged if it returns false. */
  private boolean tryRead(ByteBuffer target, long position) throws IOException {
    int startIndex = target.position();
    try {
      file.read(target, position);
      return true;
    } catch (EOFException | ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      target.position(startIndex);
      return false;
    }
  }
}
