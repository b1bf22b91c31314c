package io.towline.simulator.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** File content in a page cache and on a device that writes whole sectors, in any order. */
final class MemoryFile implements MemoryNode {
  private static final int SECTOR_BYTES = 512;

  /** A growable array whose new bytes are zero. */
  private static final class Content {
    byte[] bytes = new byte[0];
    int size;

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
      }
      Arrays.fill(bytes, Math.min(size, newSize), size, (byte) 0);
      size = newSize;
    }
  }

  private final Content cached = new Content();
  private final Content durable = new Content();
  private final BitSet dirtySectors = new BitSet();

  /** A read of such a sector fails until it is written. */
  private final BitSet unreadableSectors = new BitSet();

  /** The smallest size since the last sync. */
  private int truncatedSize;

  @Override
  public long getSizeBytes() {
    return cached.size;
  }

  void markUnreadable(int position) {
    unreadableSectors.set(position / SECTOR_BYTES);
  }

  void read(ByteBuffer target, int position) throws IOException {
    int sector = unreadableSectors.nextSetBit(position / SECTOR_BYTES);
    if (sector >= 0 && sector * SECTOR_BYTES < position + target.remaining()) {
      throw new IOException("Input/output error");
    }
    target.put(cached.bytes, position, target.remaining());
  }

  void write(ByteBuffer source, int position) {
    if (source.hasRemaining()) {
      int end = position + source.remaining();
      cached.resize(Math.max(cached.size, end));
      source.get(source.position(), cached.bytes, position, source.remaining());
      unreadableSectors.clear(position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
      dirtySectors.set(position / SECTOR_BYTES, Math.ceilDiv(end, SECTOR_BYTES));
    }
  }

  void truncate(int sizeBytes) {
    cached.resize(Math.min(cached.size, sizeBytes));
    truncatedSize = Math.min(truncatedSize, cached.size);
  }

  @Override
  public void visitTree(Consumer<MemoryNode> visitor) {
    visitor.accept(this);
  }

  @Override
  public void sync() {
    durable.resize(truncatedSize);
    durable.resize(cached.size);
    dirtySectors.stream().forEach(this::persistSector);
    markClean();
  }

  /** Marks the dirty sectors clean without storing them, as Linux does when a write-back fails. */
  void discardDirtySectors() {
    dirtySectors.clear();
  }

  void flipBit(long bitIndex) {
    int position = (int) (bitIndex / Byte.SIZE);
    for (Content content : List.of(cached, durable)) {
      if (position < content.size) {
        content.bytes[position] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      }
    }
  }

  @Override
  public void losePower(RandomGenerator random) {
    if (!dirtySectors.isEmpty() || truncatedSize < durable.size || cached.size != durable.size) {
      if (random.nextBoolean()) {
        durable.resize(truncatedSize);
      }
      if (cached.size > durable.size && random.nextInt(3) > 0) {
        int sectorEnd = random.nextInt(cached.size) / SECTOR_BYTES * SECTOR_BYTES;
        durable.resize(random.nextBoolean() ? cached.size : Math.max(durable.size, sectorEnd));
      }
      // None, half or all of the dirty sectors reached the device.
      double probability = random.nextInt(3) / 2.0;
      dirtySectors.stream()
          .filter(_ -> random.nextDouble() < probability)
          .forEach(this::persistSector);
    }
    cached.bytes = Arrays.copyOf(durable.bytes, durable.size);
    cached.size = durable.size;
    markClean();
  }

  @Override
  public MemoryFile copy() {
    var copy = new MemoryFile();
    copy.write(ByteBuffer.wrap(cached.bytes, 0, cached.size), 0);
    copy.sync();
    return copy;
  }

  private void persistSector(int sector) {
    int start = sector * SECTOR_BYTES;
    int end = Math.min(start + SECTOR_BYTES, Math.min(cached.size, durable.size));
    if (start < end) {
      System.arraycopy(cached.bytes, start, durable.bytes, start, end - start);
    }
  }

  private void markClean() {
    dirtySectors.clear();
    truncatedSize = cached.size;
  }
}
