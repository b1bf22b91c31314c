package io.towline.broker.directory;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.Replica;
import io.towline.broker.partition.ReplicaLog;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.CorruptLogException;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Places replicas in log directories, and tracks which directories are online. Thread-safe. */
public final class LogDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectories.class);

  private final List<DataDirectory> directories;
  private final Set<Uuid> offlineIds = ConcurrentHashMap.newKeySet();
  private final Map<PartitionId, ReplicaLog> unclaimedLogs = new LinkedHashMap<>();
  private final Map<Uuid, Integer> logCounts = new HashMap<>();

  /** Reads the producer state of the logs that {@code directories} have recovered. */
  public LogDirectories(List<DataDirectory> directories, long wallClockMs) {
    this.directories = directories;
    for (DataDirectory directory : directories) {
      LogStore store = directory.store();
      if (store == null || !recoverLogs(store, wallClockMs)) {
        offlineIds.add(directory.id());
      }
    }
  }

  public List<DataDirectory> getAll() {
    return directories;
  }

  public List<DataDirectory> getOnline() {
    return directories.stream().filter(this::isOnline).toList();
  }

  public boolean isOnline(DataDirectory directory) {
    return !offlineIds.contains(directory.id());
  }

  public void markOffline(DataDirectory directory) {
    offlineIds.add(directory.id());
  }

  /** Returns the directory that holds {@code store}. */
  public DataDirectory getDirectory(LogStore store) {
    return directories.stream()
        .filter(directory -> store.equals(directory.store()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the previous run's broker epoch if every directory still has all that it acknowledged
   * then. Otherwise it returns -1, and the controller stops counting on this broker's replicas.
   */
  public long getPreviousBrokerEpoch() {
    List<Long> epochs =
        directories.stream()
            .map(directory ->
                isOnline(directory)
                    ? requireNonNull(directory.store()).getCleanShutdownEpoch().orElse(-1)
                    : -1)
            .distinct()
            .toList();
    return epochs.size() == 1 ? epochs.getFirst() : -1;
  }

  /**
   * Returns the recovered log of a partition, or a new one.
   *
   * @param assignedId the directory that the metadata names for this replica
   * @param cordonedIds directories that receive new replicas only if no other can
   * @return null if the partition's records may be in an offline directory
   */
  public synchronized @Nullable ReplicaLog openLog(
      PartitionId id, String topic, Uuid assignedId, List<Uuid> cordonedIds) {
    ReplicaLog log = unclaimedLogs.remove(id);
    if (log == null) {
      List<DataDirectory> online = getOnline();
      Optional<DataDirectory> assigned =
          online.stream().filter(directory -> directory.id().equals(assignedId)).findFirst();
      if (online.isEmpty()
          || (assigned.isEmpty()
              && !offlineIds.isEmpty()
              && !assignedId.equals(DirectoryIds.UNASSIGNED))) {
        return null;
      }
      Comparator<DataDirectory> preference =
          Comparator.comparing((DataDirectory directory) -> cordonedIds.contains(directory.id()))
              .thenComparing(directory -> logCounts.getOrDefault(directory.id(), 0));
      log =
          ReplicaLog.create(
              requireNonNull(assigned.orElseGet(() -> Collections.min(online, preference)).store()),
              id,
              topic);
    }
    logCounts.merge(getDirectory(log.getStore()).id(), 1, Integer::sum);
    return log;
  }

  synchronized void countMove(LogStore source, LogStore target) {
    logCounts.merge(getDirectory(source).id(), -1, Integer::sum);
    logCounts.merge(getDirectory(target).id(), 1, Integer::sum);
  }

  /** Deletes the log of a closed replica. */
  public synchronized void deleteLog(Replica replica) {
    logCounts.merge(getDirectory(replica.getStore()).id(), -1, Integer::sum);
    replica.getStore().delete(replica.getLog());
  }

  /** Removes the recovered logs that {@code image} no longer assigns to broker {@code brokerId}. */
  public synchronized void removeStrayLogs(MetadataImage image, int brokerId) {
    for (PartitionId id : List.copyOf(unclaimedLogs.keySet())) {
      Partition partition = image.getPartition(id.topicId(), id.index());
      if (partition == null || !partition.hasReplica(brokerId)) {
        removeStrayLog(requireNonNull(unclaimedLogs.remove(id)), partition != null);
      }
    }
  }

  private static void removeStrayLog(ReplicaLog log, boolean isReassigned) {
    if (isReassigned || log.get().getSizeBytes() == 0) {
      LOG.info("Deleting {}: this broker no longer has a replica of it", log);
      log.getStore().delete(log.get());
      return;
    }
    try {
      // A deleted topic looks the same as one that the controllers have lost with their disks.
      LOG.warn(
          "The metadata does not know the topic of {}. Its files are now in {}; remove them if the topic was deleted",
          log,
          log.getStore().renameToStray(log.get()));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot rename the directory of " + log, e);
    }
  }

  private boolean recoverLogs(LogStore store, long wallClockMs) {
    var logs = new ArrayList<ReplicaLog>();
    try {
      for (PartitionLog log : store.getLogs()) {
        logs.add(ReplicaLog.recover(store, log, wallClockMs));
      }
    } catch (CorruptLogException e) {
      store.failForRepair(e);
      return false;
    } catch (IOException e) {
      LOG.error("Log directory {} is offline: {}", store.getDirectory(), e.toString());
      return false;
    }
    for (ReplicaLog log : logs) {
      unclaimedLogs.merge(
          new PartitionId(log.get().getTopicId(), log.get().getPartition()),
          log,
          LogDirectories::keepLongerCopy);
    }
    return true;
  }

  /**
   * Resolves an interrupted move between directories, in which one copy is a prefix of the other.
   */
  private static ReplicaLog keepLongerCopy(ReplicaLog first, ReplicaLog second) {
    boolean isFirstLonger = first.get().getEndOffset() >= second.get().getEndOffset();
    ReplicaLog shorter = isFirstLonger ? second : first;
    shorter.getStore().delete(shorter.get());
    return isFirstLonger ? first : second;
  }
}
