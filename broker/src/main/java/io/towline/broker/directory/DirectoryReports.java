package io.towline.broker.directory;

import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import io.towline.protocol.message.cluster.AssignReplicasToDirsResponse;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the controller in which directory each replica is, so that it knows which replicas a failed
 * directory takes offline. Its state is confined to the broker's scheduler.
 */
public final class DirectoryReports {
  private static final int MAX_REPLICAS_PER_REQUEST = 2_250;
  private static final int TIMEOUT_MS = 30_000;
  private static final long RETRY_BACKOFF_MS = 500;

  private final LocalBroker broker;
  private final LogDirectories directories;
  private final ControllerChannel controller;
  private final LinkedHashMap<PartitionId, Uuid> queue = new LinkedHashMap<>();

  /** The partitions for which {@link #reportLostLog} has reported a lost directory. */
  private final Set<PartitionId> unavailableIds = ConcurrentHashMap.newKeySet();

  private boolean isSending;

  public DirectoryReports(
      LocalBroker broker, LogDirectories directories, ControllerChannel controller) {
    this.directories = directories;
    this.broker = broker;
    this.controller = controller;
  }

  /** Reports the directory of {@code replica} if the metadata names another. Thread-safe. */
  public void reportDirectory(PartitionReplica replica) {
    MetadataImage image = broker.getImage();
    Partition state = image.getPartition(replica.getId().topicId(), replica.getId().index());
    Uuid directoryId = directories.getDirectory(replica.getStore()).id();
    if (state != null
        && state.hasReplica(broker.getId())
        && image.metadataVersion().supportsDirectoryAssignment()
        && !state.getDirectory(broker.getId()).equals(directoryId)
        && !mustStayOffline(state)) {
      submit(replica.getId(), directoryId);
    }
  }

  /**
   * Reports a log that may be in an offline directory as lost, so that no log comparison waits for
   * it and no unclean election chooses it. A replica that the controller prefers to the others
   * stays as it is, since a stock controller elects it only when its broker is unfenced.
   * Thread-safe.
   */
  public void reportUnavailableLog(PartitionId id, Partition state) {
    if (state.replicas().length > 1
        && !state.isInIsr(broker.getId())
        && !BrokerIds.contains(state.elr(), broker.getId())
        && !BrokerIds.contains(state.lastKnownElr(), broker.getId())) {
      reportLostLog(id, state);
    }
  }

  /** Makes any controller take the replica offline, until {@link #reportDirectory}. Thread-safe. */
  public void reportLostLog(PartitionId id, Partition state) {
    MetadataImage image = broker.getImage();
    Broker registration = image.getBroker(broker.getId());
    if (image.metadataVersion().supportsDirectoryAssignment()
        && registration != null
        && registration.isDirectoryOnline(state.getDirectory(broker.getId()))) {
      unavailableIds.add(id);
      submit(id, DirectoryIds.LOST);
    }
  }

  /**
   * Returns the directory in which to open a replica that is no longer unavailable. Thread-safe.
   */
  public Uuid resolveDirectory(PartitionId id, Partition state) {
    Uuid assignedId = state.getDirectory(broker.getId());
    return unavailableIds.contains(id) && assignedId.equals(DirectoryIds.LOST)
        ? DirectoryIds.UNASSIGNED
        : assignedId;
  }

  /**
   * Raises the partition epoch of {@code id} by withdrawing its directory, which the broker reports
   * again once it has applied that change. Thread-safe.
   */
  public void withdrawDirectory(PartitionId id) {
    if (broker.getImage().metadataVersion().supportsDirectoryAssignment()) {
      submit(id, DirectoryIds.UNASSIGNED);
    }
  }

  /**
   * A replica that was re-created because its directory left {@code log.dirs} stays offline for as
   * long as the controller prefers it to another replica. A stock controller without the ELR does
   * so even after an unclean registration. A follower in the ISR has copied the log since then.
   */
  private boolean mustStayOffline(Partition state) {
    Uuid assignedId = state.getDirectory(broker.getId());
    boolean hasCopiedLog =
        state.hasLeader() && state.leader() != broker.getId() && state.isInIsr(broker.getId());
    return !hasCopiedLog
        && !assignedId.isReserved()
        && directories.getAll().stream().noneMatch(directory -> directory.id().equals(assignedId))
        && state.replicas().length > 1
        && (state.isInIsr(broker.getId()) || BrokerIds.contains(state.elr(), broker.getId()));
  }

  private void submit(PartitionId id, Uuid directoryId) {
    broker
        .getScheduler()
        .execute(() -> {
          queue.put(id, directoryId);
          if (!isSending) {
            isSending = true;
            broker.getScheduler().execute(this::sendQueued);
          }
        });
  }

  private void sendQueued() {
    Map<PartitionId, Uuid> sent = new LinkedHashMap<>();
    Map<Uuid, Map<Uuid, List<AssignReplicasToDirsRequest.Partition>>> byDirectory =
        new LinkedHashMap<>();
    while (!queue.isEmpty() && sent.size() < MAX_REPLICAS_PER_REQUEST) {
      Map.Entry<PartitionId, Uuid> report = queue.pollFirstEntry();
      sent.put(report.getKey(), report.getValue());
      byDirectory
          .computeIfAbsent(report.getValue(), _ -> new LinkedHashMap<>())
          .computeIfAbsent(report.getKey().topicId(), _ -> new ArrayList<>())
          .add(new AssignReplicasToDirsRequest.Partition(report.getKey().index()));
    }
    isSending = !sent.isEmpty();
    if (!isSending) {
      return;
    }
    List<AssignReplicasToDirsRequest.Directory> directories =
        byDirectory.entrySet().stream()
            .map(directory ->
                new AssignReplicasToDirsRequest.Directory(
                    directory.getKey(),
                    directory.getValue().entrySet().stream()
                        .map(topic ->
                            new AssignReplicasToDirsRequest.Topic(topic.getKey(), topic.getValue()))
                        .toList()))
            .toList();
    Futures.handleResult(
        controller.send(
            new AssignReplicasToDirsRequest(broker.getId(), broker.getEpoch(), directories),
            ControllerResponse::isNotController,
            TIMEOUT_MS),
        (response, _) -> broker.getScheduler().execute(() -> handleResponse(sent, response)));
  }

  private void handleResponse(
      Map<PartitionId, Uuid> sent, @Nullable AssignReplicasToDirsResponse response) {
    // An error for one partition means that the replica is gone, so only the whole request is
    // retried.
    if (response != null && response.errorCode() == ErrorCode.NONE.code()) {
      sendQueued();
    } else {
      sent.forEach(queue::putIfAbsent);
      broker.getScheduler().schedule(this::sendQueued, RETRY_BACKOFF_MS);
    }
  }
}
