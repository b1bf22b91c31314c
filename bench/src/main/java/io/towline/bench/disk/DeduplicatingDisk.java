package io.towline.bench.disk;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.Volume;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A disk in memory that shares equal pages with the other disks of its {@link PagePool}, so that
 * 1,000 copies of the metadata log take the memory of one. It needs no sync and no lock, and
 * renames only files.
 */
public final class DeduplicatingDisk implements Disk {
  private final PagePool pool;
  private final Map<Path, PagedFile> files = new ConcurrentHashMap<>();
  private final Set<Path> directories = ConcurrentHashMap.newKeySet();

  public DeduplicatingDisk(PagePool pool) {
    this.pool = pool;
    directories.add(Path.of("/"));
  }

  @Override
  public DiskFile openForRead(Path path) throws IOException {
    return getFile(path);
  }

  @Override
  public DiskFile openForWrite(Path path) {
    return files.computeIfAbsent(path, _ -> new PagedFile(pool));
  }

  @Override
  public boolean exists(Path path) {
    return files.containsKey(path) || isDirectory(path);
  }

  @Override
  public boolean isDirectory(Path path) {
    return directories.contains(path);
  }

  @Override
  public long getUsableBytes(Path directory) {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public long getTotalBytes(Path directory) {
    return 0;
  }

  @Override
  public long getModifiedTimeMs(Path path) throws IOException {
    return getFile(path).modifiedTimeMs;
  }

  @Override
  public void setModifiedTimeMs(Path path, long timeMs) throws IOException {
    getFile(path).modifiedTimeMs = timeMs;
  }

  @Override
  public List<Path> list(Path directory) {
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> directory.equals(path.getParent()))
        .sorted()
        .toList();
  }

  @Override
  public void createDirectory(Path directory) {
    directories.add(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    files.put(target, getFile(source));
    files.remove(source);
  }

  @Override
  public void delete(Path path) {
    files.remove(path);
    directories.remove(path);
  }

  @Override
  public void syncDirectory(Path directory) {}

  @Override
  public Volume openVolume(Path directory) {
    return new Volume() {
      @Override
      public void sync() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public Closeable lockDirectory(Path directory) {
    return () -> {};
  }

  private PagedFile getFile(Path path) throws NoSuchFileException {
    PagedFile file = files.get(path);
    if (file == null) {
      throw new NoSuchFileException(path.toString());
    }
    return file;
  }
}
