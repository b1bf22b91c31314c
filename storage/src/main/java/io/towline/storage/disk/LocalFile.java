package io.towline.storage.disk;

import static io.towline.storage.disk.DirectIo.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.towline.protocol.Records;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file of the operating system. */
final class LocalFile implements DiskFile {
  /** The JDK copies a heap buffer through a per-thread direct buffer of the transfer's size. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Below this size, the further device round trip costs more than the page cache. */
  private static final int MIN_DIRECT_BYTES = 128 << 10;

  private final Path path;
  private final FileChannel channel;
  private volatile boolean supportsDirectIo = true;

  LocalFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    long next = position;
    while (target.hasRemaining()) {
      int count = channel.read(sliceTransfer(target, target.position()), next);
      if (count < 0) {
        throw new EOFException(
            "%s ends at position=%d, %d bytes early".formatted(path, next, target.remaining()));
      }
      target.position(target.position() + count);
      next += count;
    }
  }

  @Override
  public Records getRegion(long position, int sizeBytes) {
    return new Records.File(channel, position, sizeBytes);
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    int written = 0;
    while (written < source.remaining()) {
      written +=
          channel.write(sliceTransfer(source, source.position() + written), position + written);
    }
  }

  /** Gathers the sources, since the page cache takes large writes at a lower cost per byte. */
  @Override
  public void write(List<ByteBuffer> sources, long position) throws IOException {
    try (var buffer = TransferBuffer.acquire()) {
      writeGathered(buffer.clear(), sources, position, null);
    }
  }

  /**
   * Writes whole blocks with direct I/O, from the start of the block that holds {@code position}.
   * The last, partial block goes through the page cache, so the file needs no padding, and the next
   * call finds that block there.
   */
  @Override
  public void appendUncached(List<ByteBuffer> sources, long position) throws IOException {
    long sizeBytes = 0;
    for (ByteBuffer source : sources) {
      sizeBytes += source.remaining();
    }
    // A second descriptor for each open segment would halve the number that the limit allows.
    try (FileChannel direct = sizeBytes < MIN_DIRECT_BYTES ? null : tryOpenDirect(WRITE);
        var buffer = TransferBuffer.acquire()) {
      int prefixBytes = direct == null ? 0 : (int) (position % BLOCK_BYTES);
      ByteBuffer gathered = buffer.clear();
      read(gathered.limit(prefixBytes), position - prefixBytes);
      writeGathered(gathered.limit(gathered.capacity()), sources, position - prefixBytes, direct);
    }
  }

  /** A read through the page cache would also start a readahead, of megabytes on some devices. */
  @Override
  public void readUncached(ByteBuffer target, long position) throws IOException {
    try (FileChannel direct = isCached(position, target.remaining()) ? null : tryOpenDirect(READ);
        var buffer = TransferBuffer.acquire()) {
      long next = position;
      while (direct != null && target.hasRemaining()) {
        int skippedBytes = (int) (next % BLOCK_BYTES);
        int count = Math.min(target.remaining(), TransferBuffer.SIZE_BYTES - skippedBytes);
        ByteBuffer blocks =
            buffer.clear().limit(Math.ceilDiv(skippedBytes + count, BLOCK_BYTES) * BLOCK_BYTES);
        if (tryReadDirect(direct, blocks, next - skippedBytes) < skippedBytes + count) {
          break;
        }
        target.put(blocks.slice(skippedBytes, count));
        next += count;
      }
      // This also reports whatever has ended the direct reads.
      read(target, next);
    }
  }

  /** The mapping touches no page. */
  @Override
  public boolean isCached(long position, int sizeBytes) throws IOException {
    if (!supportsDirectIo || position + sizeBytes > channel.size()) {
      return true;
    }
    try (Arena arena = Arena.ofConfined()) {
      return channel.map(FileChannel.MapMode.READ_ONLY, position, sizeBytes, arena).isLoaded();
    } catch (IOException _) {
      supportsDirectIo = false;
      return true;
    }
  }

  private int tryReadDirect(FileChannel direct, ByteBuffer blocks, long position) {
    try {
      return direct.read(blocks, position);
    } catch (IOException _) {
      supportsDirectIo = false;
      return 0;
    }
  }

  private @Nullable FileChannel tryOpenDirect(OpenOption mode) {
    try {
      return supportsDirectIo ? DirectIo.openChannel(path, mode) : null;
    } catch (IOException _) {
      supportsDirectIo = false;
      return null;
    }
  }

  /** Writes the content of {@code gathered} and then {@code sources}. */
  private void writeGathered(
      ByteBuffer gathered, List<ByteBuffer> sources, long position, @Nullable FileChannel direct)
      throws IOException {
    long next = position;
    for (ByteBuffer source : sources) {
      for (int index = source.position(); index < source.limit(); ) {
        int count = Math.min(source.limit() - index, gathered.remaining());
        gathered.put(source.slice(index, count));
        index += count;
        if (!gathered.hasRemaining()) {
          writeChunk(gathered.flip(), next, direct);
          next += gathered.limit();
          gathered.clear();
        }
      }
    }
    writeChunk(gathered.flip(), next, direct);
  }

  private void writeChunk(ByteBuffer chunk, long position, @Nullable FileChannel direct)
      throws IOException {
    int writtenBytes = 0;
    if (direct != null && supportsDirectIo) {
      try {
        writtenBytes =
            direct.write(chunk.slice(0, chunk.limit() / BLOCK_BYTES * BLOCK_BYTES), position);
      } catch (IOException _) {
        // The file system may need a larger alignment. An error of the device recurs in the sync.
        supportsDirectIo = false;
      }
    }
    write(chunk.slice(writtenBytes, chunk.limit() - writtenBytes), position + writtenBytes);
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    channel.truncate(sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer, int index) {
    return buffer.slice(index, Math.min(buffer.limit() - index, MAX_TRANSFER_BYTES));
  }
}
