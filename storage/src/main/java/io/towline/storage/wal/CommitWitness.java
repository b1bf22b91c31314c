package io.towline.storage.wal;

import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.witness.WitnessBinding;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Counts a store's commits outside its volume, which reveals a directory that was restored from a
 * copy or lost the end of its write-ahead log. A trusted count includes every acknowledged commit:
 * in memory it disappears with the power, and on another device it is synced first.
 */
public final class CommitWitness implements Closeable {
  private final WitnessBinding binding;
  private final DiskFile file;
  private final OptionalLong initialCount;
  private final boolean needsSync;

  public CommitWitness(Disk disk, WitnessLocation location, Uuid directoryId) throws IOException {
    binding = new WitnessBinding(disk, location, directoryId, "commits");
    needsSync = location instanceof WitnessLocation.OtherDevice;
    Path path = binding.getFile();
    initialCount =
        disk.exists(path)
            ? ChecksummedFile.read(disk, path).stream().mapToLong(WireReader::readLong).findAny()
            : OptionalLong.empty();
    disk.createDirectories(Disk.getParent(path));
    file = disk.openForWrite(path);
    disk.syncDirectory(Disk.getParent(path));
  }

  /** Returns a lower bound of the commits that earlier runs acknowledged. */
  public long getInitialCount() {
    return initialCount.orElse(0);
  }

  /** Returns whether {@link #getInitialCount} is also an upper bound. */
  public boolean isTrusted() {
    return binding.isTrusted() && initialCount.isPresent();
  }

  /** Makes later starts trust the count. Call it once the result of the recovery is stored. */
  public void startCounting(long commitCount) throws IOException {
    recordCommitCount(commitCount);
    binding.bind();
  }

  void recordCommitCount(long commitCount) throws IOException {
    file.write(ByteBuffer.wrap(ChecksummedFile.encode(writer -> writer.writeLong(commitCount))), 0);
    if (needsSync) {
      file.sync();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
