package io.towline.storage.wal;

import io.towline.protocol.WireReader;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Counts a store's commits in a file outside its directory, which reveals a directory that was
 * restored from a copy or lost the end of its write-ahead log. The count is written before a commit
 * is acknowledged but synced only periodically, so after a power loss it is a lower bound.
 */
public final class CommitWitness implements Closeable {
  private final DiskFile file;
  private final OptionalLong initialCount;
  private volatile boolean needsSync;

  public CommitWitness(Disk disk, Path path) throws IOException {
    initialCount =
        disk.exists(path)
            ? ChecksummedFile.read(disk, path).stream().mapToLong(WireReader::readLong).findAny()
            : OptionalLong.empty();
    disk.createDirectories(Disk.getParent(path));
    file = disk.openForWrite(path);
    disk.syncDirectory(Disk.getParent(path));
  }

  /** Returns the count that the previous run left, if any. */
  public OptionalLong getInitialCount() {
    return initialCount;
  }

  public void recordCommitCount(long commitCount) throws IOException {
    file.write(ByteBuffer.wrap(ChecksummedFile.encode(writer -> writer.writeLong(commitCount))), 0);
    needsSync = true;
  }

  public void sync() throws IOException {
    if (needsSync) {
      needsSync = false;
      file.sync();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
