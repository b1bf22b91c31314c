package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.tiered.TieredSettings;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.StorageSettings;
import io.towline.storage.log.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Four simulated brokers without faults, and one tiered partition whose segments hold four records.
 */
final class TieredFixture implements AutoCloseable {
  static final String TOPIC = "archive";
  static final int RECORDS_PER_SEGMENT = 4;
  static final int BATCH_BYTES = 76;

  private static final int TIMEOUT_MS = 60_000;

  final Scheduler scheduler = new Scheduler(1);
  final SimulatedCluster cluster;
  final PartitionId id;

  private final UncaughtFailures failures = new UncaughtFailures();
  private long recordCount;

  /** The partition starts on the brokers 2, 3 and 4. */
  TieredFixture(Map<String, String> overrides) {
    this(overrides, 4);
  }

  TieredFixture(Map<String, String> overrides, int brokerCount) {
    var settings = new HashMap<>(TieredWorkload.drawSettings(scheduler));
    settings.put(StorageSettings.SYNC_THREADS.name(), "1");
    settings.put(TieredSettings.TASK_INTERVAL_MS.name(), "200");
    settings.putAll(overrides);
    cluster =
        new SimulatedCluster(
            scheduler,
            failures,
            ClusterSpec.create(1)
                .withObservers(Collections.nCopies(brokerCount, Implementation.TOWLINE)),
            MetadataVersion.LATEST,
            settings);
    cluster.addSecondDirectories();
    ClusterScenario.startCluster(cluster);
    List<CreateTopicsRequest.ConfigEntry> configs =
        List.of(
            new CreateTopicsRequest.ConfigEntry("remote.storage.enable", "true"),
            new CreateTopicsRequest.ConfigEntry("retention.ms", "-1"),
            new CreateTopicsRequest.ConfigEntry("local.retention.bytes", "1"),
            new CreateTopicsRequest.ConfigEntry(
                "internal.segment.bytes", Integer.toString(RECORDS_PER_SEGMENT * BATCH_BYTES)));
    var topic =
        new CreateTopicsRequest.Topic(
            TOPIC,
            -1,
            (short) -1,
            List.of(new CreateTopicsRequest.Assignment(0, new int[] {2, 3, 4})),
            configs);
    id =
        new PartitionId(
            callController(new CreateTopicsRequest(List.of(topic), 0, false))
                .topics()
                .getFirst()
                .topicId(),
            0);
    scheduler.runFor(2_000);
  }

  Partition getPartition() {
    return requireNonNull(cluster.getHistory().getLatestImage().getPartition(id.topicId(), 0));
  }

  PartitionLog getLog(int brokerId) {
    return requireNonNull(cluster.findReplica(brokerId, id)).getLog();
  }

  PartitionLog getLeaderLog() {
    return getLog(getPartition().leader());
  }

  /** Returns the objects of the uploaded segments, in the order of their uploads. */
  List<Map<String, byte[]>> listObjects() {
    return List.copyOf(cluster.getStore().getObjects().values());
  }

  /** Returns the base offset of each of {@link #listObjects}. */
  List<Long> listBaseOffsets() {
    return listObjects().stream()
        .map(objects -> ByteBuffer.wrap(requireNonNull(objects.get("log"))).getLong())
        .toList();
  }

  /**
   * The value of each record is its number among all calls, and its timestamp is ten times that
   * after a base.
   */
  void produceRecords(int count) {
    for (long endCount = recordCount + count; recordCount < endCount; recordCount++) {
      produceRecord(recordCount, getTimestamp(recordCount));
    }
  }

  void produceRecord(long value, long timestamp) {
    produceRecord(id, value, timestamp);
  }

  /** {@code target} must have the same leader as the tiered partition. */
  void produceRecord(PartitionId target, long value, long timestamp) {
    produceRecord(target, value, timestamp, 0);
  }

  void produceRecord(PartitionId target, long value, long timestamp, int keyBytes) {
    waitUntil(() -> {
      ByteBuffer batch =
          new RecordBatchBuilder()
              .append(
                  timestamp,
                  ByteBuffer.allocate(keyBytes),
                  ByteBuffer.allocate(Long.BYTES).putLong(0, value))
              .build(0, -1);
      var topic =
          new ProduceRequest.Topic(
              "",
              target.topicId(),
              List.of(new ProduceRequest.Partition(target.index(), new Records.Memory(batch))));
      return callLeader(new ProduceRequest(null, (short) -1, TIMEOUT_MS, List.of(topic)))
              .responses()
              .getFirst()
              .partitionResponses()
              .getFirst()
              .errorCode()
          == 0;
    });
  }

  static long getTimestamp(long value) {
    return DataClients.RECORD_TIMESTAMP_MS + 10 * value;
  }

  /** Waits until every running replica has deleted its records below {@code offset}. */
  void waitUntilTiered(long offset) {
    waitUntil(() ->
        Arrays.stream(getPartition().isr())
            .allMatch(brokerId ->
                cluster.findReplica(brokerId, id) == null
                    || getLog(brokerId).getStartOffset() >= offset));
  }

  FetchResponse.Partition fetch(long offset) {
    var position =
        new FetchRequestBuilder.Partition()
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20)
            .build();
    var request =
        new FetchRequestBuilder()
            .setMinBytes(1)
            .setMaxWaitMs(2_000)
            .setTopics(List.of(new FetchRequest.Topic("", id.topicId(), List.of(position))))
            .build();
    return Fetches.findPartition(callLeader(request)).orElseThrow();
  }

  /** Returns the values from {@code offset} to the end of the log, or to the first error. */
  List<Long> readValues(long offset) {
    var values = new ArrayList<Long>();
    for (long next = offset; next < getLeaderLog().getHighWatermark(); ) {
      FetchResponse.Partition result = fetch(next);
      if (result.errorCode() != 0) {
        break;
      }
      for (RecordBatch batch : Fetches.readBatches(result)) {
        values.add(RecordTracker.readValue(batch));
        next = batch.endOffset();
      }
    }
    return values;
  }

  ListOffsetsResponse.Partition listOffset(long timestamp) {
    var topic =
        new ListOffsetsRequest.Topic(
            TOPIC, List.of(new ListOffsetsRequest.Partition(0, -1, timestamp)));
    return callLeader(new ListOffsetsRequest(-1, (byte) 0, List.of(topic), 0))
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  ErrorCode deleteRecords(long offset) {
    var topic =
        new DeleteRecordsRequest.Topic(
            TOPIC, List.of(new DeleteRecordsRequest.Partition(0, offset)));
    return ErrorCode.forCode(
        callLeader(new DeleteRecordsRequest(List.of(topic), 5_000))
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }

  void setConfigs(Map<String, String> configs) {
    cluster.getControllers().forEach(controller -> controller.setTopicConfigs(TOPIC, configs));
    scheduler.runFor(500);
  }

  /** Makes the first of {@code brokerIds} the leader, unless the present one is among them. */
  void reassignPartition(int... brokerIds) {
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            TOPIC, List.of(new AlterPartitionReassignmentsRequest.Partition(0, brokerIds)));
    callController(new AlterPartitionReassignmentsRequest(0, true, List.of(topic)));
    waitUntil(() -> Arrays.equals(getPartition().replicas(), brokerIds));
    scheduler.runFor(1_000);
  }

  /** Cuts the power of all brokers, and waits until the partition is in sync again. */
  void restartBrokers() {
    int leaderEpoch = getPartition().leaderEpoch();
    cluster.getBrokerNodes().forEach(QuorumNode::losePower);
    cluster.getBrokerNodes().forEach(QuorumNode::start);
    scheduler.runFor(15_000);
    waitUntil(() ->
        getPartition().leaderEpoch() > leaderEpoch
            && getPartition().hasLeader()
            && getPartition().isr().length == getPartition().replicas().length);
  }

  /** {@code condition} may advance the time itself. */
  void waitUntil(BooleanSupplier condition) {
    for (long deadlineMs = scheduler.getNowMs() + TIMEOUT_MS;
        !condition.getAsBoolean();
        cluster.runUntil(() -> false, 50)) {
      assertThat(scheduler.getNowMs()).as("the time of an unmet condition").isLessThan(deadlineMs);
    }
  }

  <R extends Response> R callController(Request<R> request) {
    return callNode(requireNonNull(cluster.getQuorum().findLeader()), request);
  }

  @Override
  public void close() {
    failures.close();
  }

  <R extends Response> R callLeader(Request<R> request) {
    return callNode(cluster.getQuorum().getNode(getPartition().leader()), request);
  }

  <R extends Response> R callNode(QuorumNode node, Request<R> request) {
    var response = new CompletableFuture<R>();
    cluster.sendRequest(node, request, TIMEOUT_MS, response::complete);
    cluster.runUntil(response::isDone, TIMEOUT_MS);
    return requireNonNull(response.getNow(null));
  }
}
