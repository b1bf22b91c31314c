package io.towline.storage.store;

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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Which logs a store has, and which deleted ones still have files. Thread-safe. */
final class LogRegistry {
  private final FileCache files;
  private final Path directory;
  private final WriteAheadLog wal;

  // Changed inside the monitor, together with the entry in the write-ahead log.
  private final Map<Path, PartitionLog> logs = new ConcurrentSkipListMap<>();
  private final Map<Path, PartitionLog> deletedLogs = new ConcurrentSkipListMap<>();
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

  /** Returns the logs, once every change that the result reflects is in the write-ahead log. */
  synchronized List<PartitionLog> copyLogs() {
    return List.copyOf(logs.values());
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
            deletedLogs.get(path));
    log.attach(owner);
    logs.put(path, log);
    wal.add(new WalEntry.Create(identity), null);
    return log;
  }

  synchronized void delete(PartitionLog log) {
    if (logs.remove(log.getDirectory(), log)) {
      // The entry comes first, because a running flush may remove files once the log is detached.
      wal.add(new WalEntry.Delete(log.getIdentity().logId()), null);
      log.detach();
      deletedLogs.put(log.getDirectory(), log);
    }
  }

  void purgeDeletedLogs() throws IOException {
    for (PartitionLog log : List.copyOf(deletedLogs.values())) {
      wal.commit();
      log.purge();
      deletedLogs.remove(log.getDirectory(), log);
    }
  }
}
