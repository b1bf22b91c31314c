package io.towline.storage.space;

import io.towline.protocol.Records;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** A file of a {@link RetryingDisk}. A repeated write overwrites the part that had fit. */
record RetryingFile(RetryingDisk disk, Path path, DiskFile file) implements DiskFile {
  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    disk.retryWhileFull(path, () -> file.write(source, position));
  }

  @Override
  public void write(List<ByteBuffer> sources, long position) throws IOException {
    disk.retryWhileFull(path, () -> file.write(sources, position));
  }

  @Override
  public void appendUncached(List<ByteBuffer> sources, long position) throws IOException {
    disk.retryWhileFull(path, () -> file.appendUncached(sources, position));
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    disk.retryWhileFull(path, () -> file.truncate(sizeBytes));
  }

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    file.read(target, position);
  }

  @Override
  public void readUncached(ByteBuffer target, long position) throws IOException {
    file.readUncached(target, position);
  }

  @Override
  public boolean isCached(long position, int sizeBytes) throws IOException {
    return file.isCached(position, sizeBytes);
  }

  @Override
  public Records getRegion(long position, int sizeBytes) throws IOException {
    return file.getRegion(position, sizeBytes);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
