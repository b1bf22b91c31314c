package io.towline.broker.manager;

import static java.util.Objects.requireNonNull;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.DirectoryReports;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.directory.ReplicaMoves;
import io.towline.broker.partition.LeadershipListener;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaLog;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.TopicPolicy;
import io.towline.broker.replication.IsrProposals;
import io.towline.broker.replication.Peers;
import io.towline.broker.replication.ProposalChannels;
import io.towline.broker.replication.ReplicaFetchers;
import io.towline.config.ConfigException;
import io.towline.metadata.Broker;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.HandoverRequests;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.storage.log.LogOrigin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, updates and removes this broker's replicas as the metadata changes. Thread-safe. */
final class ReplicaRoles {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRoles.class);
  private static final int MAX_CACHED_POLICY_COUNT = 1_000;

  private final LocalBroker broker;
  private final Replicas replicas;
  private final LogDirectories directories;
  private final DynamicConfigs configs;
  private final ReplicaFetchers fetchers;
  private final IsrProposals proposals;
  private final DirectoryReports directoryReports;
  private final ReplicaMoves moves;
  private final IncompleteLogs incompleteLogs;
  private final ServingLeaderCheck leaderCheck;
  private final IntConsumer followerNotifier;
  private final List<LeadershipListener> listeners = new ArrayList<>();

  /** Resolved policies by a topic's overrides, which most topics share. */
  private final Map<Map<String, String>, TopicPolicy> policies = new HashMap<>();

  private final Set<Integer> expectedFollowers = new LinkedHashSet<>();
  private MetadataImage image = MetadataImage.EMPTY;

  /** Whether a snapshot has replaced records between the previous image and {@link #image}. */
  private boolean hasSkippedRecords;

  private int electionCount;
  private int resignationCount;
  private boolean isClosed;

  ReplicaRoles(
      Replicas replicas,
      LogDirectories directories,
      DynamicConfigs configs,
      ReplicaFetchers fetchers,
      Environment environment,
      ProposalChannels proposalChannels,
      IntConsumer followerNotifier) {
    this.replicas = replicas;
    this.directories = directories;
    this.configs = configs;
    this.fetchers = fetchers;
    this.followerNotifier = followerNotifier;
    broker = replicas.getBroker();
    leaderCheck =
        new ServingLeaderCheck(
            broker,
            environment.peers(),
            (id, epoch) -> checkIncompleteLog(id, epoch, environment.peers()));
    incompleteLogs = new IncompleteLogs(broker.getId());
    directoryReports = new DirectoryReports(broker, directories, environment.controller());
    proposals = new IsrProposals(broker, proposalChannels, directoryReports::withdrawDirectory);
    moves = new ReplicaMoves(replicas, directories, directoryReports, environment.diskExecutor());
  }

  ReplicaMoves getMoves() {
    return moves;
  }

  synchronized void addListener(LeadershipListener listener) {
    listeners.add(listener);
  }

  synchronized void applyMetadata(MetadataImage next) {
    Broker registration = next.getBroker(broker.getId());
    boolean isFirst = image.equals(MetadataImage.EMPTY);
    // Before this run's registration the log may name it leader in an epoch whose tail it has lost.
    if (isClosed
        || next.endOffset() < image.endOffset()
        || (isFirst && (registration == null || registration.epoch() != broker.getEpoch()))) {
      return;
    }
    if (registration != null && registration.epoch() > broker.getEpoch()) {
      // The roles in this image are those of the successor, which has other logs.
      close();
      throw new ConfigException(
          "Another process has registered node.id=%d with broker epoch %d, which replaces this process's epoch %d"
              .formatted(broker.getId(), registration.epoch(), broker.getEpoch()));
    }
    long startMs = broker.getScheduler().getNowMs();
    var changes = new MetadataChanges(image, next);
    hasSkippedRecords = next.snapshotEndOffset() > image.endOffset();
    image = next;
    broker.setImage(next);
    broker.getLease().setSessionTimeoutMs(PeerCapabilities.getSessionTimeoutMs(next.cluster()));
    if (isFirst) {
      applyRates();
      directories.removeStrayLogs(next, broker.getId());
      directories.findUnavailableLogs(next, broker.getId());
      next.getPartitionsOfBroker(broker.getId())
          .forEach(entry -> applyPartition(entry.topic(), entry.index(), null, entry.partition()));
    } else {
      applyChanges(changes);
      Broker previous = changes.previous().getBroker(broker.getId());
      if (previous != null
          && previous.logDirs().isEmpty()
          && registration != null
          && !registration.logDirs().isEmpty()) {
        // An upgrade of metadata.version has left every replica without a directory.
        replicas.getAll().forEach(directoryReports::reportDirectory);
      }
    }
    // Only now, since the image that ends a request can also have the elections that relied on it.
    broker.setHandingOver(
        HandoverRequests.findRequestId(next, broker.getId()) != HandoverRequests.NO_REQUEST);
    fetchers.commitChanges();
    expectedFollowers.forEach(followerNotifier::accept);
    expectedFollowers.clear();
    if (electionCount + resignationCount > 0) {
      LOG.info(
          "Took over {} and gave up {} leaderships in {} ms, at metadata offset {}",
          electionCount,
          resignationCount,
          broker.getScheduler().getNowMs() - startMs,
          next.endOffset());
    }
    electionCount = 0;
    resignationCount = 0;
  }

  /** Takes the replicas in a failed directory offline. */
  synchronized void closeDirectory(DataDirectory directory) {
    directories.markOffline(directory);
    // After this, no replica switches to the directory.
    moves.cancelAll(requireNonNull(directory.store()));
    replicas.getAll().stream()
        .filter(replica -> replica.getStore().equals(directory.store()))
        .forEach(replica -> {
          close(replica, ErrorCode.KAFKA_STORAGE_ERROR);
          // After a move, the controller may still have the source, which is online.
          directoryReports.reportDirectory(replica);
        });
    fetchers.commitChanges();
  }

  synchronized void close() {
    isClosed = true;
    fetchers.close();
    replicas.getAll().forEach(replica -> close(replica, ErrorCode.NOT_LEADER_OR_FOLLOWER));
    moves.close();
  }

  private void applyChanges(MetadataChanges changes) {
    Set<ConfigResource> changed = changes.getChangedConfigResources();
    boolean changesDefaults =
        changed.contains(ConfigResource.CLUSTER_DEFAULT)
            || changed.contains(ConfigResource.ofBroker(broker.getId()));
    if (changesDefaults || policies.size() > MAX_CACHED_POLICY_COUNT) {
      policies.clear();
    }
    // A changed partition gets its state and its policy in one call. Either would be unsafe with
    // the other's previous value: the leader could commit without a replica that is electable.
    changes.visitReplicas(broker.getId(), this::applyPartition);
    if (!changed.isEmpty()) {
      recheckRefusedLogs();
    }
    if (changesDefaults) {
      applyRates();
      replicas.getAll().forEach(replica -> replica.setPolicy(getPolicy(replica.getTopic())));
      return;
    }
    for (ConfigResource resource : changed) {
      Topic topic =
          resource.type() == ConfigResource.TOPIC ? image.getTopic(resource.name()) : null;
      for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
        PartitionReplica replica = replicas.find(new PartitionId(topic.id(), index));
        if (replica != null) {
          replica.setPolicy(getPolicy(topic.name()));
        }
      }
    }
  }

  private void recheckRefusedLogs() {
    for (PartitionId id : incompleteLogs.listRefusedIds()) {
      Topic topic = requireNonNull(image.getTopic(id.topicId()));
      Partition state = topic.requirePartition(id.index());
      applyPartition(topic, id.index(), state, state);
    }
  }

  private void applyRates() {
    broker.getCopyPacer().setMinRate(configs.get(image, ReplicaSettings.MIN_BALANCE_RATE));
    broker.getMoveThrottle().setRate(configs.get(image, ReplicaSettings.LOG_DIR_MOVE_RATE));
    broker.getLeaderThrottle().setRate(configs.get(image, ReplicaSettings.LEADER_THROTTLED_RATE));
    broker
        .getFollowerThrottle()
        .setRate(configs.get(image, ReplicaSettings.FOLLOWER_THROTTLED_RATE));
  }

  private TopicPolicy getPolicy(String topic) {
    return policies.computeIfAbsent(
        TopicConfigs.getAppliedOverrides(image, topic),
        overrides -> configs.resolvePolicy(image, overrides));
  }

  private void applyPartition(
      Topic topic, int index, @Nullable Partition previous, @Nullable Partition current) {
    if (current != null && current.hasReplica(broker.getId())) {
      var id = new PartitionId(topic.id(), index);
      PartitionReplica replica = replicas.find(id);
      if (replica == null) {
        replica = openReplica(id, topic.name(), current);
      }
      if (replica != null
          && incompleteLogs.updateRefusal(replica, current, getPolicy(topic.name()), image)) {
        directoryReports.reportLostLog(id, current);
        return;
      }
      if (replica != null && lacksSegments(replica)) {
        resolveMissingSegments(replica, current);
      }
      if (replica != null && directories.isOnline(directories.getDirectory(replica.getStore()))) {
        applyRole(replica, current);
        directoryReports.reportDirectory(replica);
      }
    } else if (previous != null && previous.hasReplica(broker.getId())) {
      var id = new PartitionId(topic.id(), index);
      incompleteLogs.removeRefusal(id);
      PartitionReplica replica = replicas.remove(id);
      if (replica != null) {
        close(replica, ErrorCode.NOT_LEADER_OR_FOLLOWER);
        moves.cancel(replica.getId());
      }
      directories.removeLogs(id, topic.name(), replica, previous, current, hasSkippedRecords);
    }
  }

  /**
   * Keeps a log that lacks segments until another broker serves the partition, because the other
   * replicas may lack them too.
   */
  private void resolveMissingSegments(PartitionReplica replica, Partition state) {
    if (state.leader() == broker.getId()) {
      replica.getLog().setOrigin(LogOrigin.OWN);
    } else if (state.hasLeader()) {
      leaderCheck.addPartition(replica.getId());
    }
  }

  private void checkIncompleteLog(PartitionId id, int servedEpoch, Peers peers) {
    PartitionReplica replica = replicas.find(id);
    if (replica != null && lacksSegments(replica)) {
      new ConvertedGapCheck(
              broker,
              peers,
              replica.getLog(),
              servedEpoch,
              isComplete -> resolveIncompleteLog(id, servedEpoch, isComplete))
          .start();
    }
  }

  /** Starts a new copy of a log that lacks segments, since a follower fetches only at its end. */
  private synchronized void resolveIncompleteLog(
      PartitionId id, int servedEpoch, boolean isComplete) {
    PartitionReplica replica = replicas.find(id);
    if (isClosed
        || replica == null
        || !lacksSegments(replica)
        || !directories.isOnline(directories.getDirectory(replica.getStore()))) {
      return;
    }
    Topic topic = requireNonNull(image.getTopic(id.topicId()));
    Partition state = topic.requirePartition(id.index());
    if (isComplete) {
      LOG.info("Keeping {}: its leader has no record in the gaps between its segments", replica);
      replica.getLog().setOrigin(LogOrigin.ADOPTED);
    } else if (state.leaderEpoch() == servedEpoch) {
      replicas.remove(id);
      close(replica, ErrorCode.NOT_LEADER_OR_FOLLOWER);
      moves.cancel(id);
      directories.renameToStray(
          replica, "some of its segments are missing, so the partition is fetched again");
    }
    applyPartition(topic, id.index(), state, state);
    fetchers.commitChanges();
  }

  private static boolean lacksSegments(PartitionReplica replica) {
    return replica.getLog().getOrigin() == LogOrigin.MISSING_SEGMENTS;
  }

  private @Nullable PartitionReplica openReplica(PartitionId id, String topic, Partition state) {
    if (directories.isLogUnavailable(id, state, broker.getId())) {
      directoryReports.reportUnavailableLog(id, state);
      return null;
    }
    ReplicaLog log =
        directories.openLog(
            id,
            topic,
            directoryReports.resolveDirectory(id, state),
            broker.getCordonedDirectoryIds());
    if (log == null) {
      return null;
    }
    var replica = new PartitionReplica(broker, log, getPolicy(topic), proposals);
    replicas.add(replica);
    return replica;
  }

  private void applyRole(PartitionReplica replica, Partition state) {
    int lastEpoch = replica.getLog().getEpochs().getLastEpoch();
    if (state.leader() == broker.getId() && state.leaderEpoch() < lastEpoch) {
      // As the leader it could append nothing, and would delete records by outdated configs.
      LOG.error(
          "Not leading {}: leaderEpoch={} is below lastEpoch={} of its log, so the quorum has lost metadata. See Lost majority in docs/operations/recovery.md",
          replica,
          state.leaderEpoch(),
          lastEpoch);
      fetchers.stopFollowing(replica.getId());
      return;
    }
    boolean wasLeader = replica.isLeader();
    boolean isNewEpoch = replica.getLeaderEpoch() != state.leaderEpoch();
    replica.applyMetadata(state, getPolicy(replica.getTopic()));
    boolean isLeader = state.leader() == broker.getId();
    if (isLeader || !state.hasLeader() || lacksSegments(replica)) {
      fetchers.stopFollowing(replica.getId());
    } else {
      fetchers.addReplica(replica, state.leader(), state.leaderEpoch());
    }
    fetchers.requestProducerState(replica);
    if (isLeader) {
      Arrays.stream(isNewEpoch ? state.replicas() : state.addingReplicas())
          .forEach(expectedFollowers::add);
    }
    if (isLeader && isNewEpoch) {
      electionCount++;
      listeners.forEach(listener -> listener.handleElection(replica, state.leaderEpoch()));
    } else if (wasLeader && !isLeader) {
      resignationCount++;
      listeners.forEach(listener -> listener.handleResignation(replica));
    }
  }

  private void close(PartitionReplica replica, ErrorCode error) {
    boolean wasLeader = replica.isLeader();
    replica.close(error);
    fetchers.stopFollowing(replica.getId());
    if (wasLeader) {
      listeners.forEach(listener -> listener.handleResignation(replica));
    }
  }
}
