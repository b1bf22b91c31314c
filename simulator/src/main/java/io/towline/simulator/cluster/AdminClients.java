package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.topic.NameReuseBarrier;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionCondition;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.raft.core.model.RoleName;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends admin requests to every controller that believes it leads, and checks that each answer,
 * refusals included, was true of the committed state at some moment of its request.
 */
final class AdminClients {
  private static final List<String> TOPIC_NAMES = List.of("a", "b");

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final MetadataHistory history;
  private final List<Consumer<QuorumNode>> actions = new ArrayList<>();
  private final Set<Long> allocatedBlockStarts = new HashSet<>();
  private boolean isStopped;

  AdminClients(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    history = cluster.getHistory();
    actions.addAll(
        List.of(
            this::createTopic,
            this::deleteTopic,
            this::listReassignments,
            this::allocateProducerIds));
    if (random.nextBoolean()) {
      actions.add(
          node -> cluster.sendRequest(node, new ElectLeadersRequest((byte) 0, null, 0), _ -> {}));
    }
    if (random.nextBoolean()) {
      actions.add(node -> reassign(node, random.nextInt(3) == 0));
    }
  }

  void start(int meanIntervalMs) {
    if (isStopped) {
      return;
    }
    for (QuorumNode node : cluster.getQuorum().getNodes()) {
      if (node.isController()
          && (node.hasView(view -> view.role() == RoleName.LEADER) || random.nextInt(10) == 0)) {
        scheduler.pickRandom(actions).accept(node);
      }
    }
    scheduler.scheduleMs(random.nextInt(2 * meanIntervalMs), () -> start(meanIntervalMs));
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Whether no creation can still be refused for a deleted topic's tombstone. That refusal depends
   * on heartbeats, which no image shows, so it must end once the brokers have recovered.
   */
  static boolean areNamesReusable(MetadataImage image) {
    return TOPIC_NAMES.stream().noneMatch(name -> NameReuseBarrier.hasTombstone(image, name));
  }

  private void createTopic(QuorumNode node) {
    String name = scheduler.pickRandom(TOPIC_NAMES);
    boolean validateOnly = random.nextInt(3) == 0;
    var request =
        new CreateTopicsRequest(
            List.of(new CreateTopicsRequest.Topic(name, 1, (short) 2, List.of(), List.of())),
            0,
            validateOnly);
    sendChecked(
        node,
        request,
        (response, before, after) -> {
          CreateTopicsResponse.Topic result = response.topics().getFirst();
          return switch (ErrorCode.forCode(result.errorCode())) {
            case NONE ->
                before.getTopic(name) == null
                    && (validateOnly || after.getTopic(result.topicId()) != null);
            case REPLICA_NOT_AVAILABLE ->
                !validateOnly
                    && before.getTopic(name) == null
                    && NameReuseBarrier.hasTombstone(before, name);
            case TOPIC_ALREADY_EXISTS -> before.getTopic(name) != null;
            case INVALID_REPLICATION_FACTOR ->
                before.getBrokers().stream().filter(Broker::isActive).count() < 2;
            case NOT_ENOUGH_REPLICAS -> before.getBrokers().stream().noneMatch(Broker::isActive);
            case ErrorCode other -> isIndefinite(other.code());
          };
        });
  }

  private void deleteTopic(QuorumNode node) {
    String name = scheduler.pickRandom(TOPIC_NAMES);
    sendChecked(
        node,
        new DeleteTopicsRequest(
            List.of(new DeleteTopicsRequest.Topic(name, Uuid.ZERO)), List.of(), 0),
        (response, before, after) -> {
          DeleteTopicsResponse.Topic result = response.responses().getFirst();
          return switch (ErrorCode.forCode(result.errorCode())) {
            case NONE ->
                before.getTopic(result.topicId()) != null
                    && after.getTopic(result.topicId()) == null;
            case UNKNOWN_TOPIC_OR_PARTITION -> before.getTopic(name) == null;
            case ErrorCode other -> isIndefinite(other.code());
          };
        });
  }

  private void listReassignments(QuorumNode node) {
    sendChecked(
        node,
        new ListPartitionReassignmentsRequest(0, null),
        (response, before, _) -> {
          List<String> listed =
              response.topics().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .map(partition ->
                      partition.partitionIndex() + Arrays.toString(partition.replicas()))
                  .toList();
          return isIndefinite(response.errorCode())
              || listed.equals(
                  before.getPartitions(PartitionCondition.REASSIGNING).stream()
                      .map(entry -> entry.index() + Arrays.toString(entry.partition().replicas()))
                      .toList());
        });
  }

  private void allocateProducerIds(QuorumNode node) {
    Broker broker = scheduler.pickRandom(history.getLatestImage().getBrokers());
    sendChecked(
        node,
        new AllocateProducerIdsRequest(broker.id(), broker.epoch()),
        (response, before, after) ->
            switch (ErrorCode.forCode(response.errorCode())) {
              case NONE ->
                  before.nextProducerId() == response.producerIdStart()
                      && after.nextProducerId() > response.producerIdStart()
                      && allocatedBlockStarts.add(response.producerIdStart());
              case STALE_BROKER_EPOCH ->
                  requireNonNull(before.getBroker(broker.id())).epoch() != broker.epoch();
              case ErrorCode other -> isIndefinite(other.code());
            });
  }

  private void reassign(QuorumNode node, boolean isCancellation) {
    var brokerNodes = new ArrayList<>(cluster.getBrokerNodes());
    Collections.shuffle(brokerNodes, random);
    int[] target =
        brokerNodes.stream()
            .limit(random.nextInt(4) == 0 ? 2 : 3)
            .mapToInt(QuorumNode::getId)
            .toArray();
    var partition =
        new AlterPartitionReassignmentsRequest.Partition(
            random.nextInt(cluster.getTrackers().size()), isCancellation ? null : target);
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            SimulatedCluster.DATA_TOPIC_NAME, List.of(partition));
    cluster.sendRequest(
        node, new AlterPartitionReassignmentsRequest(0, true, List.of(topic)), _ -> {});
  }

  /** Decides whether a response fits the step from one committed state to the next. */
  private interface ResponseCheck<R> {
    boolean isConsistent(R response, MetadataImage before, MetadataImage after);
  }

  private <R extends Response> void sendChecked(
      QuorumNode node, Request<R> request, ResponseCheck<R> responseCheck) {
    MetadataImage startImage = history.getLatestImage();
    cluster.sendRequest(
        node,
        request,
        response -> {
          if (response == null) {
            return;
          }
          List<MetadataImage> images = history.getImagesSince(startImage);
          if (IntStream.range(0, images.size())
              .noneMatch(index ->
                  responseCheck.isConsistent(
                      response,
                      images.get(index),
                      images.get(Math.min(index + 1, images.size() - 1))))) {
            throw new SafetyViolation(
                "Wrong answer: node %d answered %s with %s, which no state from offset %d to %d explains"
                    .formatted(
                        node.getId(),
                        request,
                        response,
                        startImage.endOffset(),
                        images.getLast().endOffset()));
          }
          scheduler.countEvent("admin answer checked");
        });
  }

  private static boolean isIndefinite(short errorCode) {
    return errorCode == ErrorCode.NOT_CONTROLLER.code()
        || errorCode == ErrorCode.REQUEST_TIMED_OUT.code();
  }
}
