package io.towline.storage.cache;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Bounds the number of open segment files by closing the least recently used. */
public final class FileCache implements Closeable {
  /** An open file, which stays open until the lease is closed. */
  public final class Lease implements Closeable {
    final DiskFile file;
    private final Path path;
    private int userCount;
    private boolean evicted;
    private volatile boolean isObsolete;

    private Lease(DiskFile file, Path path) {
      this.file = file;
      this.path = path;
    }

    /** Whether the file was deleted or replaced, so that only its users keep its disk space. */
    public boolean isObsolete() {
      return isObsolete;
    }

    public DiskFile getFile() {
      return file;
    }

    /** Adds a user, who must close this lease too. */
    public Lease retain() {
      synchronized (FileCache.this) {
        userCount++;
      }
      return this;
    }

    /**
     * Adds a user who may keep the file open for any time, and must call {@link #unpin}. Each pin
     * takes one descriptor from the cache. Returns false if half of them are taken.
     */
    public boolean tryPin() {
      synchronized (FileCache.this) {
        if (pinCount >= maxOpenCount / 2) {
          return false;
        }
        pinCount++;
        userCount++;
        return true;
      }
    }

    public void unpin() throws IOException {
      synchronized (FileCache.this) {
        pinCount--;
        close();
      }
    }

    @Override
    public void close() throws IOException {
      synchronized (FileCache.this) {
        userCount--;
        closeIfUnused();
      }
    }

    private void evict() throws IOException {
      evicted = true;
      evictedLeases.add(this);
      closeIfUnused();
    }

    private void closeIfUnused() throws IOException {
      if (evicted && userCount == 0) {
        evictedLeases.remove(this);
        file.close();
      }
    }
  }

  private record Key(Path path, boolean writable) {}

  final Disk disk;
  private final int maxOpenCount;

  @GuardedBy("this")
  private final Map<Key, Lease> leases = new LinkedHashMap<>(16, 0.75f, true);

  /** The files that have left {@link #leases} and still have users. Guarded by this cache. */
  private final Set<Lease> evictedLeases = new HashSet<>();

  @GuardedBy("this")
  private int pinCount;

  public FileCache(Disk disk, int maxOpenCount) {
    this.disk = disk;
    this.maxOpenCount = maxOpenCount;
  }

  public Disk getDisk() {
    return disk;
  }

  public Lease openForRead(Path path) throws IOException {
    return open(new Key(path, false));
  }

  public Lease openForWrite(Path path) throws IOException {
    return open(new Key(path, true));
  }

  /** Forgets the descriptors of a file that is about to be deleted or replaced. */
  public synchronized void evict(Path path) throws IOException {
    for (Key key : new Key[] {new Key(path, false), new Key(path, true)}) {
      Lease lease = leases.remove(key);
      if (lease != null) {
        lease.evict();
      }
    }
    for (Lease lease : evictedLeases) {
      if (lease.path.equals(path)) {
        lease.isObsolete = true;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    evictBeyond(0);
  }

  private Lease open(Key key) throws IOException {
    synchronized (this) {
      Lease lease = leases.get(key);
      if (lease != null) {
        lease.userCount++;
        return lease;
      }
    }
    // Creating a file can block, so it happens outside the monitor.
    var lease =
        new Lease(
            key.writable ? disk.openForWrite(key.path) : disk.openForRead(key.path), key.path);
    synchronized (this) {
      lease.userCount++;
      Lease concurrent = leases.put(key, lease);
      if (concurrent != null) {
        concurrent.evict();
      }
      evictBeyond(maxOpenCount - pinCount);
    }
    return lease;
  }

  @GuardedBy("this")
  private void evictBeyond(int count) throws IOException {
    for (Iterator<Lease> oldest = leases.values().iterator(); leases.size() > count; ) {
      Lease lease = oldest.next();
      oldest.remove();
      lease.evict();
    }
  }
}
