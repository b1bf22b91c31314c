package io.towline.broker.directory;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaLog;
import io.towline.config.resource.MemoryPool;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import io.towline.storage.EpochCache;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.Parallel;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Places replicas in log directories, and tracks which directories are online. Thread-safe. */
public final class LogDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(LogDirectories.class);
  private static final String UNKNOWN_PARTITION_REASON =
      "the metadata has no such partition; remove it if its topic was deleted";

  /**
   * {@code towline quorum recover} raises leader epochs by more, so a larger gap may include one.
   */
  private static final int MAX_REDUNDANT_EPOCH_GAP = 500;

  /**
   * That command derives epochs above this one from the clock, so two restores of one backup can be
   * any gap apart.
   */
  private static final int MIN_CLOCK_EPOCH = 1_000_000;

  /** A copy of a directory under another topic name has the same {@code id}. */
  private record LogName(PartitionId id, String topic) {
    LogName(PartitionLog log) {
      this(new PartitionId(log.getTopicId(), log.getPartition()), log.getTopic());
    }
  }

  private final List<DataDirectory> directories;
  private final MemoryPool producerPool;
  private final Set<Uuid> offlineIds = ConcurrentHashMap.newKeySet();

  @GuardedBy("this")
  private final Map<LogName, ReplicaLog> unclaimedLogs = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Map<Uuid, Integer> logCounts = new HashMap<>();

  @GuardedBy("this")
  private final Set<PartitionId> unavailableIds = new HashSet<>();

  /** Reads the producer state of the logs that {@code directories} have recovered. */
  public LogDirectories(
      List<DataDirectory> directories, long wallClockMs, MemoryPool producerPool) {
    this.producerPool = producerPool;
    this.directories = directories;
    for (DataDirectory directory : directories) {
      LogStore store = directory.store();
      if (store == null || !recoverLogs(store, wallClockMs)) {
        offlineIds.add(directory.id());
      }
    }
    markIncompleteLogs();
  }

  /** Returns the pool that holds the producer state of all logs. */
  public MemoryPool getProducerPool() {
    return producerPool;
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
  public synchronized long getPreviousBrokerEpoch() {
    // Such a log is replaced by an empty one as soon as another replica leads.
    if (unclaimedLogs.values().stream()
        .anyMatch(log -> log.get().getOrigin() == LogOrigin.MISSING_SEGMENTS)) {
      return -1;
    }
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
    if (offlineIds.contains(assignedId)) {
      // A copy in another directory may be incomplete or outdated.
      return null;
    }
    ReplicaLog log = unclaimedLogs.remove(new LogName(id, topic));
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
              .thenComparing(
                  directory -> requireNonNull(directory.store()).getSpace().getStatus().level())
              .thenComparingInt(this::getLogCount);
      log =
          ReplicaLog.create(
              requireNonNull(assigned.orElseGet(() -> Collections.min(online, preference)).store()),
              id,
              topic,
              producerPool);
    }
    // Only a conversion from stock gives an adopted log a high watermark.
    if (log.get().getOrigin() == LogOrigin.ADOPTED
        && (log.get().getHighWatermark() > log.get().getStartOffset()
            || log.get().getSizeBytes() == 0)) {
      log.get().setOrigin(LogOrigin.OWN);
    }
    logCounts.merge(getDirectory(log.getStore()).id(), 1, Integer::sum);
    return log;
  }

  synchronized void countMove(LogStore source, LogStore target) {
    logCounts.merge(getDirectory(source).id(), -1, Integer::sum);
    logCounts.merge(getDirectory(target).id(), 1, Integer::sum);
  }

  /** Keeps the other log of a failed move until the next start, or the removal of the replica. */
  synchronized void addUnclaimedLog(ReplicaLog log) {
    unclaimedLogs.put(new LogName(log.get()), log);
  }

  /**
   * Removes the logs of a partition that is no longer assigned to this broker.
   *
   * @param replica the closed replica, or null if none was opened
   * @param current null if the metadata no longer has the partition
   * @param isFromSnapshot whether a snapshot may have caused the change, and not a record
   */
  public synchronized void removeLogs(
      PartitionId id,
      String topic,
      @Nullable PartitionReplica replica,
      Partition previous,
      @Nullable Partition current,
      boolean isFromSnapshot) {
    var logs = new ArrayList<ReplicaLog>();
    if (replica != null) {
      logCounts.merge(getDirectory(replica.getStore()).id(), -1, Integer::sum);
      logs.add(replica.getReplicaLog());
    }
    Optional.ofNullable(unclaimedLogs.remove(new LogName(id, topic))).ifPresent(logs::add);
    for (ReplicaLog log : logs) {
      if (current == null && isFromSnapshot) {
        // The snapshot of a history that has lost the topic looks the same as its deletion.
        if (log.get().getSizeBytes() > 0) {
          LOG.error(
              "{} is missing from a metadata snapshot, and no record has deleted it here", log);
        }
        removeLog(log, false, UNKNOWN_PARTITION_REASON);
      } else if (current == null) {
        log.getStrays().releaseStrays(/* isRedundant= */ true);
        log.getStore().delete(log.get());
      } else {
        removeReassignedLog(log, current, previous.leaderEpoch());
      }
    }
  }

  /** Removes the log of a closed replica, but keeps its files. */
  public synchronized void renameToStray(PartitionReplica replica, String reason) {
    logCounts.merge(getDirectory(replica.getStore()).id(), -1, Integer::sum);
    removeLog(replica.getReplicaLog(), false, reason);
  }

  /** Removes the recovered logs that {@code image} does not let broker {@code brokerId} serve. */
  public synchronized void removeStrayLogs(MetadataImage image, int brokerId) {
    unclaimedLogs.values().removeIf(log -> removeIfStray(log, image, brokerId));
  }

  /**
   * Notes the partitions that no other broker leads and whose logs may be in an offline directory,
   * whatever {@code image} says: a move or a creation may not have been reported.
   */
  public synchronized void findUnavailableLogs(MetadataImage image, int brokerId) {
    if (offlineIds.isEmpty()) {
      return;
    }
    markIncompleteLogs();
    for (PartitionEntry entry : image.getPartitionsOfBroker(brokerId)) {
      var id = new PartitionId(entry.topic().id(), entry.index());
      Partition state = entry.partition();
      if (!hasOtherLeader(state, brokerId)
          && isAbsent(unclaimedLogs.get(new LogName(id, entry.topic().name())))) {
        LOG.error(
            "{}-{} stays offline: its log may be in an offline directory",
            entry.topic().name(),
            entry.index());
        unavailableIds.add(id);
      }
    }
  }

  /** Returns whether an empty log of {@code id} would replace the partition's only complete one. */
  public synchronized boolean isLogUnavailable(PartitionId id, Partition state, int brokerId) {
    if (hasOtherLeader(state, brokerId)) {
      unavailableIds.remove(id);
    }
    return unavailableIds.contains(id);
  }

  /**
   * An operator may have moved missing records to an offline directory. The origin keeps that
   * across restarts.
   */
  private synchronized void markIncompleteLogs() {
    for (ReplicaLog log : unclaimedLogs.values()) {
      if (!offlineIds.isEmpty() && log.get().hasMissingRecords()) {
        log.get().setOrigin(LogOrigin.MISSING_SEGMENTS);
      }
    }
  }

  private static boolean isAbsent(@Nullable ReplicaLog log) {
    return log == null
        || (log.get().getOrigin() == LogOrigin.MISSING_SEGMENTS && log.get().getSizeBytes() == 0);
  }

  private static boolean hasOtherLeader(Partition state, int brokerId) {
    return state.hasLeader() && state.leader() != brokerId;
  }

  private boolean removeIfStray(ReplicaLog replicaLog, MetadataImage image, int brokerId) {
    PartitionLog log = replicaLog.get();
    Topic topic = image.getTopic(log.getTopic());
    Partition partition = image.getPartition(log.getTopicId(), log.getPartition());
    if (partition == null || topic == null || !topic.id().equals(log.getTopicId())) {
      // A deleted topic looks the same as one that the controllers have lost with their disks.
      removeLog(replicaLog, false, UNKNOWN_PARTITION_REASON);
    } else if (!partition.hasReplica(brokerId)) {
      removeReassignedLog(replicaLog, partition, EpochCache.NO_EPOCH);
    } else {
      return false;
    }
    return true;
  }

  /** {@code knownEpoch} is a leader epoch in which the partition was assigned to this broker. */
  private void removeReassignedLog(ReplicaLog replicaLog, Partition partition, int knownEpoch) {
    PartitionLog log = replicaLog.get();
    // Metadata that was restored from a backup may name replicas that no longer have the records.
    int epochGap = partition.leaderEpoch() - Math.max(knownEpoch, log.getEpochs().getLastEpoch());
    boolean isRedundant =
        !replicaLog.getStrays().cancelStrayCopy()
            && log.getOrigin() == LogOrigin.OWN
            && partition.hasLeader()
            && epochGap >= 0
            && epochGap <= MAX_REDUNDANT_EPOCH_GAP
            && (knownEpoch != EpochCache.NO_EPOCH || partition.leaderEpoch() < MIN_CLOCK_EPOCH);
    if (!isRedundant && log.getSizeBytes() > 0) {
      LOG.error("{} is assigned to other brokers, which may lack its records", replicaLog);
    }
    removeLog(replicaLog, isRedundant, "the partition is assigned to other brokers");
  }

  /** Deletes {@code log} if it is empty or {@code isRedundant}, and otherwise keeps its files. */
  private void removeLog(ReplicaLog log, boolean isRedundant, String reason) {
    DataDirectory directory = getDirectory(log.getStore());
    log.getStrays().releaseStrays(isRedundant);
    if (isRedundant || log.get().getSizeBytes() == 0) {
      // A rebalance deletes thousands of redundant logs.
      LOG.atLevel(isRedundant ? Level.DEBUG : Level.INFO)
          .log("Deleting {}: {}", log.get().getDirectory(), reason);
      log.getStore().delete(log.get());
    } else if (isOnline(directory)) {
      try {
        log.getStore().renameToStray(log.get(), reason);
      } catch (IOException _) {
        // The store has failed and logged the error. No new log may ask it for this name.
        markOffline(directory);
      }
    }
  }

  private synchronized int getLogCount(DataDirectory directory) {
    return logCounts.getOrDefault(directory.id(), 0);
  }

  private synchronized boolean recoverLogs(LogStore store, long wallClockMs) {
    var logs = new ConcurrentSkipListMap<Path, ReplicaLog>();
    try {
      // A log without saved state, as after a conversion, is read from its start.
      Parallel.forEach(
          store.getLogs(),
          store.getThreadCount(),
          log ->
              logs.put(
                  log.getDirectory(), ReplicaLog.recover(store, log, wallClockMs, producerPool)));
    } catch (UnreadableLogException e) {
      store.failForRepair(e);
      return false;
    } catch (IOException e) {
      LOG.error("Log directory {} is offline: {}", store.getDirectory(), e.toString());
      return false;
    }
    for (ReplicaLog log : logs.values()) {
      unclaimedLogs.merge(new LogName(log.get()), log, this::keepLatestCopy);
    }
    return true;
  }

  /** Resolves two logs of one partition. Only an interrupted move leaves one that is redundant. */
  private ReplicaLog keepLatestCopy(ReplicaLog first, ReplicaLog second) {
    // An empty log has no epoch.
    boolean comparesEpochs = first.get().getSizeBytes() > 0 && second.get().getSizeBytes() > 0;
    Comparator<PartitionLog> order =
        Comparator.comparingInt(
                (PartitionLog log) -> comparesEpochs ? log.getEpochs().getLastEpoch() : 0)
            .thenComparingLong(PartitionLog::getEndOffset)
            .thenComparing(log -> log.getOrigin() != LogOrigin.MISSING_SEGMENTS)
            .thenComparing(log -> log.getOrigin() == LogOrigin.OWN)
            // A move's target gets both of these only at the switch.
            .thenComparingLong(PartitionLog::getStartOffset)
            .thenComparingLong(PartitionLog::getHighWatermark);
    // Both can be equal if the log is empty, but only the source has its producers.
    boolean isFirstLatest =
        Comparator.comparing(ReplicaLog::get, order)
                .thenComparingLong(ReplicaLog::getProducerBytes)
                .compare(first, second)
            >= 0;
    ReplicaLog latest = isFirstLatest ? first : second;
    ReplicaLog other = isFirstLatest ? second : first;
    boolean isRedundant =
        latest.get().getOrigin() == LogOrigin.OWN
            && other.get().getOrigin() == LogOrigin.OWN
            && other.get().getEndOffset() > latest.get().getStartOffset()
            && latest.hasPrefix(other);
    removeLog(
        other, isRedundant, "%s holds the same partition".formatted(latest.get().getDirectory()));
    return latest;
  }
}
