package io.towline.storage.compaction;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Sorts key digests and their offsets into buckets in a temporary file, so that each bucket's keys
 * fit in a {@link KeyTable}. The file has no name while it is in use, so a crash frees its space.
 */
final class KeySpill implements Closeable {
  static final int BUCKET_COUNT = 256;
  static final int ENTRY_BYTES = 3 * Long.BYTES;

  private static final String FILE_NAME = "towline-compaction-keys";
  private static final int CHUNK_BYTES = 1024 * ENTRY_BYTES;

  private record Chunk(long position, int checksum) {}

  private record Bucket(ByteBuffer tail, List<Chunk> chunks) {}

  private final DiskFile file;
  private final Bucket[] buckets = new Bucket[BUCKET_COUNT];
  private long sizeBytes;
  private long entryCount;

  KeySpill(Disk disk, Path dataDirectory) throws IOException {
    Path path = dataDirectory.resolve(FILE_NAME);
    file = disk.openForWrite(path);
    disk.delete(path);
    for (int index = 0; index < BUCKET_COUNT; index++) {
      buckets[index] = new Bucket(ByteBuffer.allocate(CHUNK_BYTES), new ArrayList<>());
    }
  }

  long getEntryCount() {
    return entryCount;
  }

  void addEntry(long high, long low, long offset) throws IOException {
    Bucket bucket = buckets[(int) high & (BUCKET_COUNT - 1)];
    ByteBuffer tail = bucket.tail().putLong(high).putLong(low).putLong(offset);
    entryCount++;
    if (!tail.hasRemaining()) {
      file.write(tail.clear(), sizeBytes);
      bucket.chunks().add(new Chunk(sizeBytes, computeChecksum(tail)));
      sizeBytes += CHUNK_BYTES;
    }
  }

  /** Passes the entries of one bucket to {@code consumer}, in the order of their addition. */
  void readBucket(int index, KeyTable.EntryConsumer consumer) throws IOException {
    var entries = ByteBuffer.allocate(CHUNK_BYTES);
    for (Chunk chunk : buckets[index].chunks()) {
      file.read(entries.clear(), chunk.position());
      // A damaged offset would remove the wrong record.
      if (computeChecksum(entries) != chunk.checksum()) {
        throw new IOException(
            "%s is damaged at position=%d".formatted(FILE_NAME, chunk.position()));
      }
      readEntries(entries.clear(), consumer);
    }
    readEntries(buckets[index].tail().duplicate().flip(), consumer);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static void readEntries(ByteBuffer entries, KeyTable.EntryConsumer consumer)
      throws IOException {
    while (entries.hasRemaining()) {
      consumer.accept(entries.getLong(), entries.getLong(), entries.getLong());
    }
  }

  private static int computeChecksum(ByteBuffer chunk) {
    var checksum = new CRC32C();
    checksum.update(chunk.duplicate().clear());
    return (int) checksum.getValue();
  }
}
