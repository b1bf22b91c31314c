package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sends admin requests to one node, usually the leader, over a pool of sockets. Confined to the
 * control loop.
 */
final class AdminClient {
  private record PartitionName(String topicName, int index) {}

  private static final int REQUEST_TIMEOUT_MS = 30_000;
  private static final long FIRST_CONFIG_VALUE = 604_800_001;
  private static final String CONFIG_NAME = "retention.ms";

  private final ChangeTracker tracker;
  private final short replicationFactor;
  private final ArrayDeque<ControllerChannel> idleChannels = new ArrayDeque<>();
  private final ArrayDeque<Consumer<ControllerChannel>> queuedRequests = new ArrayDeque<>();

  AdminClient(Simulation simulation, IntSupplier nodeIdSupplier) {
    tracker = simulation.tracker;
    replicationFactor = (short) simulation.workload.getInt("replication.factor");
    for (int index = 0; index < simulation.workload.getInt("admin.connection.count"); index++) {
      idleChannels.push(new ControllerChannel(simulation, nodeIdSupplier, REQUEST_TIMEOUT_MS));
    }
  }

  /** Creates the topics in one request and returns their changes. */
  List<Change> createTopics(
      Map<String, Integer> partitionCounts, long intendedNanos, Runnable completionListener) {
    var changes = new LinkedHashMap<String, Change>();
    for (String name : partitionCounts.keySet()) {
      changes.put(name, registerChange(Change.Kind.CREATE_TOPIC, name, intendedNanos));
    }
    List<Change> result = List.copyOf(changes.values());
    sendChanges(
        result,
        change -> change.key,
        unanswered -> {
          var request = new CreateTopicsRequestData().setTimeoutMs(REQUEST_TIMEOUT_MS);
          unanswered.forEach(change ->
              request
                  .topics()
                  .add(
                      new CreateTopicsRequestData.CreatableTopic()
                          .setName(change.key)
                          .setNumPartitions(requireNonNull(partitionCounts.get(change.key)))
                          .setReplicationFactor(replicationFactor)));
          return request;
        },
        (response, call) -> {
          for (var topic : ((CreateTopicsResponseData) response).topics()) {
            boolean createdByEarlierAttempt =
                topic.errorCode() == Errors.TOPIC_ALREADY_EXISTS.code()
                    && requireNonNull(changes.get(topic.name())).attemptCount > 1;
            call.addResult(topic.name(), createdByEarlierAttempt ? 0 : topic.errorCode());
          }
        },
        completionListener);
    return result;
  }

  /** Grows a topic to {@code partitionCount} partitions. The result is the final error code. */
  CompletableFuture<Short> growTopic(String topicName, int partitionCount) {
    var request = new CreatePartitionsRequestData().setTimeoutMs(REQUEST_TIMEOUT_MS);
    request
        .topics()
        .add(
            new CreatePartitionsRequestData.CreatePartitionsTopic()
                .setName(topicName)
                .setCount(partitionCount)
                .setAssignments(null));
    var future = new CompletableFuture<Short>();
    sendRequest(
        () -> request,
        response -> {
          short errorCode =
              ((CreatePartitionsResponseData) response).results().getFirst().errorCode();
          return !ControllerChannel.isRetriable(errorCode) && future.complete(errorCode);
        });
    return future;
  }

  /** Sets a configuration of the topic to a value that no other change uses. */
  Change alterConfig(String topicName, long intendedNanos) {
    String value = Long.toString(FIRST_CONFIG_VALUE + tracker.changesByKey.size());
    Change change =
        registerChange(
            Change.Kind.CONFIG,
            Change.buildConfigKey(topicName, CONFIG_NAME, value),
            intendedNanos);
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topicName);
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName(CONFIG_NAME)
                .setValue(value));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    sendChanges(
        List.of(change),
        _ -> topicName,
        _ -> request,
        (response, call) ->
            ((IncrementalAlterConfigsResponseData) response)
                .responses()
                .forEach(result -> call.addResult(result.resourceName(), result.errorCode())),
        () -> {});
    return change;
  }

  /**
   * Builds the request on the calling thread, which may be any, so that this cost is outside the
   * measurement. The result sends it from the control loop and takes the completion listener.
   */
  Consumer<Runnable> prepareReassignment(List<Change> reassignments) {
    ApiMessage fullRequest = buildReassignmentRequest(reassignments);
    return completionListener ->
        sendChanges(
            reassignments,
            change ->
                new PartitionName(change.getPartition().topicName, change.getPartition().index),
            unanswered ->
                unanswered.size() == reassignments.size()
                    ? fullRequest
                    : buildReassignmentRequest(unanswered),
            (message, call) -> {
              var response = (AlterPartitionReassignmentsResponseData) message;
              if (response.errorCode() != 0) {
                call.addResultForAll(response.errorCode());
                return;
              }
              for (var topic : response.responses()) {
                for (var result : topic.partitions()) {
                  call.addResult(
                      new PartitionName(topic.name(), result.partitionIndex()), result.errorCode());
                }
              }
            },
            completionListener);
  }

  CompletableFuture<DescribeQuorumResponseData.PartitionData> describeQuorum() {
    var topic =
        new DescribeQuorumRequestData.TopicData()
            .setTopicName(Observer.METADATA_TOPIC)
            .setPartitions(List.of(new DescribeQuorumRequestData.PartitionData()));
    var future = new CompletableFuture<DescribeQuorumResponseData.PartitionData>();
    sendRequest(
        () -> new DescribeQuorumRequestData().setTopics(List.of(topic)),
        message -> {
          var response = (DescribeQuorumResponseData) message;
          if (response.errorCode() == 0) {
            var partition = response.topics().getFirst().partitions().getFirst();
            if (partition.errorCode() == 0 && partition.highWatermark() >= 0) {
              future.complete(partition);
            }
          }
          return future.isDone();
        });
    return future;
  }

  private static ApiMessage buildReassignmentRequest(Collection<Change> changes) {
    var topics = new LinkedHashMap<String, ReassignableTopic>();
    for (Change change : changes) {
      var partition =
          new ReassignablePartition()
              .setPartitionIndex(change.getPartition().index)
              .setReplicas(Arrays.stream(change.brokerIds).boxed().toList());
      topics
          .computeIfAbsent(
              change.getPartition().topicName, name -> new ReassignableTopic().setName(name))
          .partitions()
          .add(partition);
    }
    return new AlterPartitionReassignmentsRequestData()
        .setTimeoutMs(REQUEST_TIMEOUT_MS)
        .setTopics(List.copyOf(topics.values()));
  }

  private Change registerChange(Change.Kind kind, String key, long intendedNanos) {
    var change = new Change(kind, intendedNanos);
    change.key = key;
    tracker.changesByKey.put(key, change);
    return change;
  }

  /** Retries until {@code responseParser} has given a final error code for each change. */
  private <K> void sendChanges(
      List<Change> changes,
      Function<Change, K> keyFunction,
      Function<List<Change>, ApiMessage> requestBuilder,
      BiConsumer<ApiMessage, ChangeCall<K>> responseParser,
      Runnable completionListener) {
    sendCall(
        new ChangeCall<>(tracker, changes, keyFunction, requestBuilder, responseParser),
        completionListener);
  }

  private void sendRequest(
      Supplier<ApiMessage> requestBuilder, Predicate<ApiMessage> responseHandler) {
    sendCall(new ControllerChannel.ControlLoopCall(requestBuilder, responseHandler), () -> {});
  }

  private void sendCall(ControllerChannel.Call call, Runnable completionListener) {
    queuedRequests.add(channel ->
        channel.send(
            call,
            () -> {
              idleChannels.push(channel);
              dispatchQueuedRequest();
              completionListener.run();
            }));
    dispatchQueuedRequest();
  }

  private void dispatchQueuedRequest() {
    if (!queuedRequests.isEmpty() && !idleChannels.isEmpty()) {
      queuedRequests.removeFirst().accept(idleChannels.pop());
    }
  }
}
