package io.towline.storage.wal;

import io.towline.storage.cache.FileCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Where a file of the write-ahead log holds the batches of one {@link WalEntry.Append}. */
public record WalRegion(Path path, long position, int sizeBytes) {
  public ByteBuffer readBytes(FileCache files) throws IOException {
    try (FileCache.Lease lease = files.openForRead(path)) {
      return lease.getFile().read(position, sizeBytes);
    }
  }
}
