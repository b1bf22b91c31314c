package io.towline.bench.disk;

import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/** Keeps one copy of each distinct page, for as long as the pool exists. Thread-safe. */
public final class PagePool {
  private final ConcurrentHashMap<Long, byte[]> pagesByChecksum = new ConcurrentHashMap<>();

  /** Returns a page with the content of {@code page}. The caller must not modify either. */
  byte[] internPage(byte[] page) {
    var checksum = new CRC32C();
    checksum.update(page);
    byte[] shared = pagesByChecksum.computeIfAbsent(checksum.getValue(), _ -> page);
    return Arrays.equals(shared, page) ? shared : page;
  }
}
