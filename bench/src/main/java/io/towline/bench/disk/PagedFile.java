package io.towline.bench.disk;

import io.towline.protocol.Records;
import io.towline.storage.disk.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** A file of copy-on-write pages. A page is interned whenever a write reaches its end. */
final class PagedFile implements DiskFile {
  static final int PAGE_BYTES = 64 << 10;
  private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

  volatile long modifiedTimeMs = System.currentTimeMillis();

  private final PagePool pool;
  private final List<byte[]> pages = new ArrayList<>();
  private final BitSet writablePages = new BitSet();
  private long sizeBytes;

  PagedFile(PagePool pool) {
    this.pool = pool;
  }

  @Override
  public synchronized long getSize() {
    return sizeBytes;
  }

  @Override
  public synchronized void read(ByteBuffer target, long position) throws IOException {
    if (position + target.remaining() > sizeBytes) {
      throw new EOFException(
          "Cannot read %d bytes at position=%d of %d"
              .formatted(target.remaining(), position, sizeBytes));
    }
    for (long next = position; target.hasRemaining(); ) {
      int offset = (int) (next % PAGE_BYTES);
      int length = Math.min(target.remaining(), PAGE_BYTES - offset);
      target.put(pages.get((int) (next / PAGE_BYTES)), offset, length);
      next += length;
    }
  }

  @Override
  public Records getRegion(long position, int sizeBytes) throws IOException {
    return new Records.Memory(read(position, sizeBytes));
  }

  @Override
  public synchronized void write(ByteBuffer source, long position) {
    modifiedTimeMs = System.currentTimeMillis();
    ByteBuffer unwritten = source.duplicate();
    for (long next = position; unwritten.hasRemaining(); ) {
      int index = (int) (next / PAGE_BYTES);
      int offset = (int) (next % PAGE_BYTES);
      int length = Math.min(unwritten.remaining(), PAGE_BYTES - offset);
      unwritten.get(getWritablePage(index), offset, length);
      if (offset + length == PAGE_BYTES) {
        pages.set(index, pool.internPage(pages.get(index)));
        writablePages.clear(index);
      }
      next += length;
      sizeBytes = Math.max(sizeBytes, next);
    }
  }

  @Override
  public synchronized void truncate(long sizeBytes) {
    if (sizeBytes < this.sizeBytes) {
      int index = (int) (sizeBytes / PAGE_BYTES);
      Arrays.fill(getWritablePage(index), (int) (sizeBytes % PAGE_BYTES), PAGE_BYTES, (byte) 0);
      writablePages.clear(index + 1, pages.size());
      pages.subList(index + 1, pages.size()).clear();
      this.sizeBytes = sizeBytes;
    }
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}

  private byte[] getWritablePage(int index) {
    while (pages.size() <= index) {
      pages.add(ZERO_PAGE);
    }
    if (!writablePages.get(index)) {
      pages.set(index, pages.get(index).clone());
      writablePages.set(index);
    }
    return pages.get(index);
  }
}
