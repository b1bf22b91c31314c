package io.towline.broker.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.towline.broker.forward.Forwarder;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.coordinator.transaction.TransactionSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.config.ExpandableTopics;
import io.towline.network.Futures;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reassigns automatically created topics to the safe replication factor once the cluster has the
 * brokers for it. They have fewer replicas if a client arrived before the other brokers registered.
 * A factor that the operator has configured or reassigned to is left alone. Thread-safe.
 */
final class ReplicaExpander implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaExpander.class);
  private static final int CHECK_INTERVAL_SECONDS = 1;
  private static final int RETRY_DELAY_SECONDS = 60;
  private static final int TIMEOUT_MS = 30_000;
  private static final int MAX_PARTITIONS_PER_REQUEST = 1_000;

  private final int brokerId;
  private final List<String> coordinatorTopics = new ArrayList<>();
  private final Supplier<MetadataImage> images;
  private final Forwarder forwarder;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("replica-expander").daemon().factory());

  ReplicaExpander(Config config, Supplier<MetadataImage> images, Forwarder forwarder) {
    this.images = images;
    this.forwarder = forwarder;
    brokerId = config.get(NodeSettings.NODE_ID);
    if (!config.isSet(GroupSettings.TOPIC_REPLICATION_FACTOR)) {
      coordinatorTopics.add(GroupCoordinator.TOPIC);
    }
    if (!config.isSet(TransactionSettings.TOPIC_REPLICATION_FACTOR)) {
      coordinatorTopics.add(TransactionCoordinator.TOPIC);
    }
    scheduleCheck(CHECK_INTERVAL_SECONDS);
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
  }

  private synchronized void scheduleCheck(int delaySeconds) {
    if (!timer.isShutdown()) {
      var _ = timer.schedule(() -> Futures.runOrHalt(this::expandTopics), delaySeconds, SECONDS);
    }
  }

  private void expandTopics() {
    MetadataImage image = images.get();
    Set<Integer> drainedIds = BalanceStore.listDrainedBrokerIds(image);
    List<Broker> brokers =
        image.getBrokers().stream()
            .filter(broker ->
                broker.isActive() && !broker.isFullyCordoned() && !drainedIds.contains(broker.id()))
            .toList();
    var changes = new ArrayList<AlterPartitionReassignmentsRequest.Topic>();
    int remainingCount = MAX_PARTITIONS_PER_REQUEST;
    for (Topic topic :
        image.cluster().brokers().size() > 1 ? listWatchedTopics(image) : List.<Topic>of()) {
      List<AlterPartitionReassignmentsRequest.Partition> targets =
          IntStream.range(0, topic.partitionCount())
              .filter(index -> canExpand(topic.requirePartition(index), brokers))
              .limit(remainingCount)
              .mapToObj(index -> chooseReplicas(image, topic, index, brokers))
              .toList();
      if (!targets.isEmpty()) {
        LOG.info(
            "Adding replicas to {} partitions of {}, which was created with fewer than {}",
            targets.size(),
            topic.name(),
            Cluster.SAFE_REPLICATION_FACTOR);
        changes.add(new AlterPartitionReassignmentsRequest.Topic(topic.name(), targets));
        remainingCount -= targets.size();
      }
    }
    if (changes.isEmpty()) {
      scheduleCheck(CHECK_INTERVAL_SECONDS);
      return;
    }
    Futures.handleResult(
        forwarder.sendAsBroker(
            new AlterPartitionReassignmentsRequest(TIMEOUT_MS, true, changes),
            ControllerResponse::isNotController),
        (response, failure) -> {
          Optional<String> problem =
              response == null ? Optional.of(String.valueOf(failure)) : findError(response);
          problem.ifPresent(reason ->
              LOG.warn("Cannot add replicas; retrying in {} s: {}", RETRY_DELAY_SECONDS, reason));
          scheduleCheck(problem.isPresent() ? RETRY_DELAY_SECONDS : CHECK_INTERVAL_SECONDS);
        });
  }

  private List<Topic> listWatchedTopics(MetadataImage image) {
    var topics = new ArrayList<Topic>();
    for (String name : coordinatorTopics) {
      Topic topic = image.getTopic(name);
      if (topic != null && !ExpandableTopics.isFixed(image, name)) {
        topics.add(topic);
      }
    }
    topics.addAll(ExpandableTopics.listTopics(image));
    // One broker decides for the whole topic, whichever broker created it.
    topics.removeIf(topic -> topic.requirePartition(0).leader() != brokerId);
    return topics;
  }

  private static boolean canExpand(Partition partition, List<Broker> brokers) {
    return ExpandableTopics.lacksReplicas(partition)
        && partition.hasLeader()
        && !partition.isReassigning()
        && brokers.stream().anyMatch(broker -> !partition.hasReplica(broker.id()));
  }

  /** Keeps every replica, and adds brokers in turn by {@code index}, from unused racks first. */
  private static AlterPartitionReassignmentsRequest.Partition chooseReplicas(
      MetadataImage image, Topic topic, int index, List<Broker> brokers) {
    Partition partition = topic.requirePartition(index);
    var replicas = new ArrayList<>(IntStream.of(partition.replicas()).boxed().toList());
    var candidates = new ArrayList<>(brokers);
    candidates.removeIf(broker -> partition.hasReplica(broker.id()));
    Collections.rotate(candidates, index);
    while (replicas.size() < Cluster.SAFE_REPLICATION_FACTOR && !candidates.isEmpty()) {
      List<Broker> assigned =
          replicas.stream().flatMap(id -> Stream.ofNullable(image.getBroker(id))).toList();
      Broker next =
          candidates.stream()
              .filter(candidate ->
                  assigned.stream()
                      .noneMatch(broker -> Objects.equals(broker.rack(), candidate.rack())))
              .findFirst()
              .orElse(candidates.getFirst());
      candidates.remove(next);
      replicas.add(next.id());
    }
    // Otherwise the first broker would remain the preferred leader of every partition.
    Collections.rotate(replicas, index);
    return new AlterPartitionReassignmentsRequest.Partition(
        index, replicas.stream().mapToInt(Integer::intValue).toArray());
  }

  private static Optional<String> findError(AlterPartitionReassignmentsResponse response) {
    return Stream.concat(
            Stream.of(response.errorCode()),
            response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(AlterPartitionReassignmentsResponse.Partition::errorCode))
        .map(ErrorCode::forCode)
        // The controller refuses a target from an outdated image, which the next check replaces.
        .filter(error -> error != ErrorCode.NONE && error != ErrorCode.REASSIGNMENT_IN_PROGRESS)
        .map(ErrorCode::toString)
        .findFirst();
  }
}
