package io.towline.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.log.Log;
import io.towline.storage.log.LogOwner;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.LogLoader;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.WalEntry;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Which logs a store has, and which deleted ones still have files. Thread-safe. */
final class LogRegistry {
  private final FileCache files;
  private final Path directory;
  private final WriteAheadLog wal;

  // Changed inside the monitor, together with the entry in the write-ahead log.
  private final Map<Path, PartitionLog> logs = new ConcurrentSkipListMap<>();

  @GuardedBy("this")
  private final Map<Path, PartitionLog> latestDeletedLogs = new HashMap<>();

  @GuardedBy("this")
  private final Set<PartitionLog> deletedLogs = new LinkedHashSet<>();

  @GuardedBy("this")
  private long nextLogId;

  LogRegistry(
      FileCache files, Path directory, WriteAheadLog wal, Collection<PartitionLog> recoveredLogs) {
    this.files = files;
    this.directory = directory;
    this.wal = wal;
    for (PartitionLog log : recoveredLogs) {
      logs.put(log.getDirectory(), log);
      nextLogId = Math.max(nextLogId, log.getIdentity().logId() + 1);
    }
  }

  /** Returns a view of the logs, which may change during an iteration. */
  Collection<PartitionLog> getLogs() {
    return logs.values();
  }

  @Nullable PartitionLog findLog(Path logDirectory) {
    return logs.get(logDirectory);
  }

  /** The live logs, and the deleted ones whose directories may not be renamed yet. */
  record Snapshot(List<PartitionLog> logs, List<PartitionLog> deletedLogs) {}

  /** Every change that the result reflects has been added to the write-ahead log. */
  synchronized Snapshot createSnapshot() {
    return new Snapshot(List.copyOf(logs.values()), List.copyOf(deletedLogs));
  }

  synchronized PartitionLog create(LogOwner owner, Uuid topicId, String topic, int partition) {
    var identity = new LogIdentity(nextLogId++, topicId, topic, partition);
    Path path = directory.resolve(identity.getDirectoryName());
    if (logs.containsKey(path)
        || !directory.equals(path.getParent())
        || path.endsWith(Log.METADATA_DIRECTORY_NAME)) {
      throw new IllegalArgumentException(
          "Cannot create topic=%s, partition=%d in %s: the name is in use or invalid"
              .formatted(topic, partition, directory));
    }
    var log =
        new PartitionLog(
            files,
            path,
            identity,
            new LogLoader(files.getDisk(), path, true, 0),
            latestDeletedLogs.get(path));
    log.attach(owner);
    logs.put(path, log);
    wal.add(new WalEntry.Create(identity), log::markCreationDurable);
    return log;
  }

  synchronized void delete(PartitionLog log) {
    if (logs.remove(log.getDirectory(), log)) {
      // The entry comes first, because a running flush may remove files once the log is detached.
      wal.add(new WalEntry.Delete(log.getIdentity().logId()), null);
      log.detach();
      latestDeletedLogs.put(log.getDirectory(), log);
      deletedLogs.add(log);
    }
  }

  /** Durably renames the directories of the deleted logs, and passes them to {@code remover}. */
  void releaseDeletedLogs(FileRemover remover) throws IOException {
    List<PartitionLog> released;
    synchronized (this) {
      released = List.copyOf(deletedLogs);
    }
    if (released.isEmpty()) {
      return;
    }
    wal.commit();
    var renamed = new ArrayList<Path>();
    for (PartitionLog log : released) {
      Path path = log.getRemoval().releaseDirectory();
      if (path != null) {
        renamed.add(path);
      }
    }
    if (!renamed.isEmpty()) {
      files.getDisk().syncDirectory(directory);
    }
    renamed.forEach(remover::addPath);
    synchronized (this) {
      for (PartitionLog log : released) {
        deletedLogs.remove(log);
        latestDeletedLogs.remove(log.getDirectory(), log);
      }
    }
  }
}
