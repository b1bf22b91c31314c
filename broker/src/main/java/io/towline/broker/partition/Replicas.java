package io.towline.broker.partition;

import io.towline.broker.partition.leader.LeadershipConfirmer;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the replicas on this broker, and says why one is absent. Thread-safe. */
public final class Replicas {
  private final LocalBroker broker;
  private final LeadershipConfirmer confirmer;
  private final Map<PartitionId, PartitionReplica> replicas = new ConcurrentHashMap<>();
  private volatile Runnable confirmationListener = () -> {};

  // The fields below belong to the broker's scheduler.
  private long checkedEndOffset = -1;
  private long nextConfirmationMs = Long.MIN_VALUE;

  public Replicas(LocalBroker broker, ControllerChannel controller) {
    this.broker = broker;
    confirmer = new LeadershipConfirmer(broker, controller);
  }

  public LeadershipConfirmer getConfirmer() {
    return confirmer;
  }

  /** Sets what runs on the broker's scheduler after each {@link #confirmConsumedLeaders}. */
  public void setConfirmationListener(Runnable listener) {
    confirmationListener = listener;
  }

  /**
   * Confirms the leaders that clients use. Fetch and Produce wait for no confirmation, so this is
   * what redirects the clients of a leader that is cut off from the cluster. A broker that holds a
   * lease and applies new metadata is not cut off, so it only has to find a lag, at the pace of
   * {@link IdleTraffic}. Call it periodically on the broker's scheduler.
   */
  public void confirmConsumedLeaders() {
    long nowMs = broker.getScheduler().getNowMs();
    MetadataImage image = broker.getImage();
    boolean isDue =
        !broker.getLease().isValid(nowMs)
            || image.endOffset() == checkedEndOffset
            || nowMs >= nextConfirmationMs;
    checkedEndOffset = image.endOffset();
    if (isDue) {
      nextConfirmationMs = nowMs + IdleTraffic.getIntervalMs(image);
    }
    confirmer.confirm(
        replicas.values().stream()
            .filter(replica ->
                isDue
                    ? replica.getLeadership().needsConfirmation()
                    : replica.getLeadership().isUnconfirmedLeader())
            .collect(Collectors.toCollection(LinkedHashSet::new)),
        broker.getScheduler(),
        _ -> confirmationListener.run());
  }

  /**
   * Returns the replicas on this broker among the {@code topics} of a request.
   *
   * @param isAllowed whether the caller may use the topic with a given name
   */
  public <T> Set<PartitionReplica> findRequested(
      List<T> topics,
      Function<T, String> nameGetter,
      Function<T, IntStream> indexGetter,
      Predicate<String> isAllowed) {
    var found = new LinkedHashSet<PartitionReplica>();
    for (T requested : topics) {
      Topic topic = broker.getImage().getTopic(nameGetter.apply(requested));
      if (topic != null && isAllowed.test(topic.name())) {
        indexGetter
            .apply(requested)
            .mapToObj(index -> replicas.get(new PartitionId(topic.id(), index)))
            .filter(Objects::nonNull)
            .forEach(found::add);
      }
    }
    return found;
  }

  /**
   * Makes {@code acks=1} wait for the high watermark from now on, and returns the ids of the topics
   * in which it has acknowledged records above it.
   */
  public List<Uuid> beginShutdown() {
    broker.markStopping();
    return replicas.values().stream()
        .filter(replica -> replica.getLeadership().hasBacklog())
        .map(replica -> replica.getId().topicId())
        .distinct()
        .toList();
  }

  /**
   * Whether a led partition has an {@code acks=1} backlog, and its ISR has yet to copy or commit
   * it.
   */
  public boolean isReplicatingBacklog() {
    return replicas.values().stream()
        .anyMatch(replica -> replica.getLeadership().isReplicatingBacklog());
  }

  /** The same, among the partitions for which this broker expects an election. */
  public boolean hasBacklogBeforeElection() {
    return replicas.values().stream()
        .filter(replica -> broker.expectsElection(replica.getId(), replica.getStore()))
        .anyMatch(replica -> replica.getLeadership().isReplicatingBacklog());
  }

  public LocalBroker getBroker() {
    return broker;
  }

  public Collection<PartitionReplica> getAll() {
    return replicas.values();
  }

  public void add(PartitionReplica replica) {
    replicas.put(replica.getId(), replica);
  }

  public @Nullable PartitionReplica remove(PartitionId id) {
    return replicas.remove(id);
  }

  public @Nullable PartitionReplica find(PartitionId id) {
    return replicas.get(id);
  }

  /** Returns the topic that a request names: by {@code topicId}, unless that is zero. */
  public @Nullable Topic findTopic(String name, Uuid topicId) {
    MetadataImage image = broker.getImage();
    return topicId.equals(Uuid.ZERO) ? image.getTopic(name) : image.getTopic(topicId);
  }

  /**
   * Returns a replica of the topic {@code name}, if {@code caller} may perform {@code operation}.
   *
   * @throws ApiException with the error that the caller is to get
   */
  public PartitionReplica require(Caller caller, AclOperation operation, String name, int index) {
    if (!caller.authorize(operation, ResourceType.TOPIC, name)) {
      throw new ApiException(ErrorCode.TOPIC_AUTHORIZATION_FAILED);
    }
    return require(name, index);
  }

  /** Returns a replica of the topic {@code name}, or throws {@link ApiException}. */
  public PartitionReplica require(String name, int index) {
    return require(broker.getImage().getTopic(name), index);
  }

  /**
   * Returns a replica of {@code topic}, which is null if unknown, or throws {@link ApiException}.
   */
  public PartitionReplica require(@Nullable Topic topic, int index) {
    if (topic == null || index < 0 || index >= topic.partitionCount()) {
      throw new ApiException(ErrorCode.UNKNOWN_TOPIC_OR_PARTITION);
    }
    PartitionReplica replica = replicas.get(new PartitionId(topic.id(), index));
    if (replica == null) {
      throw new ApiException(ErrorCode.NOT_LEADER_OR_FOLLOWER);
    }
    return replica;
  }

  /** Returns where a client that got {@code error} should retry, or null if that is not known. */
  public @Nullable LeaderAddress findLeaderHint(
      ErrorCode error, Uuid topicId, int index, String listenerName) {
    if (error != ErrorCode.NOT_LEADER_OR_FOLLOWER && error != ErrorCode.FENCED_LEADER_EPOCH) {
      return null;
    }
    MetadataImage image = broker.getImage();
    Partition partition = image.getPartition(topicId, index);
    if (partition == null || !partition.hasLeader()) {
      return null;
    }
    PartitionReplica local = replicas.get(new PartitionId(topicId, index));
    if (local != null
        && (local.getLeadership().isUnconfirmedLeader()
            || (error == ErrorCode.NOT_LEADER_OR_FOLLOWER
                && local.isLeaderIn(partition.leaderEpoch())))) {
      // A hint would send the client back to this broker without a metadata refresh.
      return null;
    }
    Broker leader = image.getBroker(partition.leader());
    RegisteredEndpoint endpoint = leader == null ? null : leader.getEndpoint(listenerName);
    return leader == null || endpoint == null
        ? null
        : new LeaderAddress(
            leader.id(), partition.leaderEpoch(), endpoint.host(), endpoint.port(), leader.rack());
  }
}
