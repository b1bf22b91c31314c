package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchRequestBuilder;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Transactional producers, and readers of their committed records and stable offsets. */
final class TransactionClients {
  /** Sends one client's requests. The response is null after a connection failure. */
  interface Transport {
    <R extends Response> void sendRequest(
        QuorumNode node, Request<R> request, Consumer<@Nullable R> responseListener);
  }

  static final String TOPIC_NAME = "ledger";
  static final List<String> TOPIC_NAMES =
      List.of(TOPIC_NAME, TransactionCoordinator.TOPIC, GroupCoordinator.TOPIC);

  /** The partition count of each of {@link #TOPIC_NAMES}. */
  static final int PARTITION_COUNT = 3;

  private static final List<String> TRANSACTIONAL_IDS = List.of("first", "second", "third");
  private static final int MAX_STEP_DELAY_MS = 40;
  private static final int READ_INTERVAL_MS = 100;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final TransactionHistory history = new TransactionHistory();
  private final Uuid topicId;
  private final boolean sharesEpochs;

  /** The results of the readers that have finished after the last producer. */
  private final Map<String, Long> finalOffsets = new TreeMap<>();

  private int drainedPartitionCount;
  private int runningProducerCount;
  private boolean isStopped;

  /** With {@code sharesEpochs}, the producers use the protocol of {@code transaction.version} 1. */
  TransactionClients(SimulatedCluster cluster, boolean sharesEpochs) {
    this.sharesEpochs = sharesEpochs;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    topicId = requireNonNull(cluster.getHistory().getLatestImage().getTopic(TOPIC_NAME)).id();
  }

  void start() {
    TRANSACTIONAL_IDS.forEach(this::startProducer);
    TRANSACTIONAL_IDS.forEach(this::readOffset);
    IntStream.range(0, PARTITION_COUNT).forEach(index -> readRecords(index, 0));
  }

  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  /**
   * Whether all producers have exited, and no partition has an open transaction or an unread
   * record.
   */
  boolean isDrained() {
    return drainedPartitionCount == PARTITION_COUNT
        && finalOffsets.size() == TRANSACTIONAL_IDS.size();
  }

  void checkAtomicity() {
    history.checkAtomicity(finalOffsets);
  }

  TransactionHistory getHistory() {
    return history;
  }

  Uuid getTopicId() {
    return topicId;
  }

  boolean sharesEpochs() {
    return sharesEpochs;
  }

  void countEvent(String name) {
    scheduler.countEvent(name);
  }

  TransactionalProducer startProducer(String transactionalId) {
    runningProducerCount++;
    Transport transport = sharesEpochs ? new SharedEpochConnections(cluster) : cluster::sendRequest;
    var producer =
        new TransactionalProducer(this, transport, transactionalId, scheduler.getRandom());
    producer.start();
    return producer;
  }

  void recordExit() {
    runningProducerCount--;
  }

  <R extends Response> void callCoordinator(
      Transport transport,
      String topicName,
      String key,
      Request<R> request,
      Function<R, Short> errorReader,
      BiConsumer<R, ErrorCode> callback) {
    callLeader(
        transport,
        topicName,
        Coordinator.getPartitionIndex(key, PARTITION_COUNT),
        request,
        errorReader,
        callback);
  }

  /** Repeats {@code request} until its error is not retriable. */
  <R extends Response> void callLeader(
      Transport transport,
      String topicName,
      int index,
      Request<R> request,
      Function<R, Short> errorReader,
      BiConsumer<R, ErrorCode> callback) {
    var id =
        new PartitionId(
            requireNonNull(cluster.getHistory().getLatestImage().getTopic(topicName)).id(), index);
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(MAX_STEP_DELAY_MS),
        () ->
            transport.sendRequest(
                cluster.pickLeader(id),
                request,
                response -> {
                  ErrorCode error =
                      response == null
                          ? ErrorCode.NETWORK_EXCEPTION
                          : ErrorCode.forCode(errorReader.apply(response));
                  scheduler.trace(() -> "%s: %s".formatted(request, response));
                  if (error.isRetriable()) {
                    callLeader(transport, topicName, index, request, errorReader, callback);
                  } else {
                    callback.accept(requireNonNull(response), error);
                  }
                }));
  }

  private void readRecords(int index, long offset) {
    boolean isFinalRead = runningProducerCount == 0;
    var position =
        new FetchRequestBuilder.Partition()
            .setPartition(index)
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20)
            .build();
    var request =
        new FetchRequestBuilder()
            .setIsolationLevel((byte) 1)
            .setTopics(List.of(new FetchRequest.Topic("", topicId, List.of(position))))
            .build();
    callLeader(
        cluster::sendRequest,
        TOPIC_NAME,
        index,
        request,
        response -> response.responses().getFirst().partitions().getFirst().errorCode(),
        (response, error) -> {
          requireSuccess(error);
          long nextOffset =
              consumeBatches(response.responses().getFirst().partitions().getFirst(), offset);
          if (isFinalRead) {
            compareWithEndOffset(index, nextOffset);
          } else {
            scheduler.scheduleMs(READ_INTERVAL_MS, () -> readRecords(index, nextOffset));
          }
        });
  }

  /** Skips aborted batches as a consumer does, and returns the next fetch offset. */
  private long consumeBatches(FetchResponse.Partition result, long fetchOffset) {
    var aborted =
        new ArrayList<>(Objects.requireNonNullElse(result.abortedTransactions(), List.of()));
    long nextOffset = fetchOffset;
    for (RecordBatch batch : RecordBatch.split(requireNonNull(result.records()).toBuffer())) {
      Predicate<FetchResponse.AbortedTransaction> includesBatch =
          range ->
              range.producerId() == batch.producerId() && range.firstOffset() <= batch.baseOffset();
      if (batch.isControl()) {
        aborted.removeIf(includesBatch);
      } else if (aborted.stream().noneMatch(includesBatch)) {
        history.recordRead((int) RecordTracker.readValue(batch), result.partitionIndex());
      }
      nextOffset = batch.endOffset();
    }
    return nextOffset;
  }

  private void compareWithEndOffset(int index, long offset) {
    var topic =
        new ListOffsetsRequest.Topic(
            TOPIC_NAME,
            List.of(new ListOffsetsRequest.Partition(index, -1, ListOffsetsRequest.LATEST)));
    callLeader(
        cluster::sendRequest,
        TOPIC_NAME,
        index,
        new ListOffsetsRequest(-1, (byte) 0, List.of(topic), 0),
        response -> response.topics().getFirst().partitions().getFirst().errorCode(),
        (response, error) -> {
          requireSuccess(error);
          if (response.topics().getFirst().partitions().getFirst().offset() == offset) {
            drainedPartitionCount++;
          } else {
            scheduler.scheduleMs(READ_INTERVAL_MS, () -> readRecords(index, offset));
          }
        });
  }

  private void readOffset(String groupId) {
    boolean isFinalRead = runningProducerCount == 0;
    var group =
        new OffsetFetchRequest.Group(
            groupId, null, -1, List.of(new OffsetFetchRequest.Topic("", topicId, new int[] {0})));
    callCoordinator(
        cluster::sendRequest,
        GroupCoordinator.TOPIC,
        groupId,
        new OffsetFetchRequestBuilder().setGroups(List.of(group)).setRequireStable(true).build(),
        response -> getOffsetResult(response).errorCode(),
        (response, error) -> {
          requireSuccess(error);
          long offset = getOffsetResult(response).committedOffset();
          if (offset >= 0) {
            history.checkVisible((int) offset);
          }
          if (isFinalRead) {
            finalOffsets.put(groupId, offset);
          } else {
            scheduler.scheduleMs(READ_INTERVAL_MS, () -> readOffset(groupId));
          }
        });
  }

  private static OffsetFetchResponse.Partition getOffsetResult(OffsetFetchResponse response) {
    OffsetFetchResponse.Group group = response.groups().getFirst();
    return group.topics().isEmpty()
        ? OffsetFetchResponse.Partition.ofNoOffset(0, ErrorCode.forCode(group.errorCode()))
        : group.topics().getFirst().partitions().getFirst();
  }

  private static void requireSuccess(ErrorCode error) {
    if (error != ErrorCode.NONE) {
      throw new SafetyViolation("Wrong answer: a reader of transactions got " + error);
    }
  }
}
