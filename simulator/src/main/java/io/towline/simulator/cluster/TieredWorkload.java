package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.tiered.TieredSettings;
import io.towline.config.NodeSettings;
import io.towline.metadata.Topic;
import io.towline.metadata.config.ConfigValidator;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.remote.RemoteStoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uses tiered topics: it writes to one, deletes its records and moves its replicas, re-creates
 * another, and has a {@link TieredReader} check the first and the topic of the transactions.
 */
final class TieredWorkload {
  static final String TOPIC_NAME = "archive";
  static final String RECREATED_TOPIC_NAME = "recreated";

  private static final int PARTITION_COUNT = 2;
  private static final int PRODUCER_ID = 1_000_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<TieredReader> archiveReaders = new ArrayList<>();
  private final List<TieredReader> readers = new ArrayList<>();
  private boolean isStopped;

  TieredWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
  }

  static Map<String, String> drawSettings(Scheduler scheduler) {
    return Map.of(
        ConfigValidator.REMOTE_STORAGE_SYSTEM_ENABLE.name(),
        "true",
        NodeSettings.UNSTABLE_API_VERSIONS_ENABLE.name(),
        "true",
        TieredSettings.TASK_INTERVAL_MS.name(),
        Long.toString(scheduler.drawLogUniform(100, 600)),
        TieredSettings.CHUNK_BYTES.name(),
        Long.toString(scheduler.drawLogUniform(100, 2_000)),
        TieredSettings.CACHE_BYTES.name(),
        Long.toString(scheduler.drawLogUniform(20_000, 3_000_000)),
        RemoteStoreSettings.COPY_TIMEOUT_MS.name(),
        Integer.toString(SimulatedStore.COPY_TIMEOUT_MS),
        "rlmm.config.remote.log.metadata.topic.num.partitions",
        "2");
  }

  static List<CreateTopicsRequest.ConfigEntry> drawTopicConfigs(Scheduler scheduler) {
    return List.of(
        new CreateTopicsRequest.ConfigEntry("remote.storage.enable", "true"),
        new CreateTopicsRequest.ConfigEntry("retention.ms", "-1"),
        new CreateTopicsRequest.ConfigEntry(
            "local.retention.bytes", Long.toString(scheduler.drawLogUniform(1, 1_000))),
        new CreateTopicsRequest.ConfigEntry(
            "internal.segment.bytes", Long.toString(scheduler.drawLogUniform(200, 1_000))));
  }

  void createTopic(String name) {
    var topic =
        new CreateTopicsRequest.Topic(
            name,
            name.equals(TOPIC_NAME) ? PARTITION_COUNT : 1,
            (short) 3,
            List.of(),
            drawTopicConfigs(scheduler));
    sendToController(new CreateTopicsRequest(List.of(topic), 0, false));
  }

  /** Requires that the topics of the readers exist. */
  void start() {
    for (String name : List.of(TOPIC_NAME, TransactionClients.TOPIC_NAME)) {
      Topic topic = requireNonNull(findTopic(name));
      for (int index = 0; index < topic.partitionCount(); index++) {
        readers.add(new TieredReader(cluster, name, new PartitionId(topic.id(), index)));
      }
    }
    archiveReaders.addAll(readers.subList(0, PARTITION_COUNT));
    readers.forEach(TieredReader::start);
    archiveReaders.forEach(reader -> produceRecord(reader, 0));
    cluster
        .getStore()
        .setFaults(
            random.nextBoolean() ? 0 : random.nextDouble(0.1), scheduler.drawLogUniform(2, 150));
    repeatAction(60, this::writeRecreatedTopic);
    repeatAction(1_500, this::toggleRecreatedTopic);
    repeatAction(2_000, this::reassignPartition);
    if (cluster.hasTwoDirectories()) {
      repeatAction(300, this::moveBetweenDirectories);
    }
    if (random.nextBoolean()) {
      repeatAction(1_500, this::deleteRecords);
    }
  }

  /** Ends the writes and the store's faults. */
  void stop() {
    isStopped = true;
    cluster.getStore().setFaults(0, 5);
  }

  /** Returns whether every reader has since started and finished a whole pass. */
  BooleanSupplier expectWholePass() {
    List<Integer> counts = readers.stream().map(TieredReader::getPassCount).toList();
    return () ->
        IntStream.range(0, readers.size())
            .allMatch(index -> readers.get(index).getPassCount() >= counts.get(index) + 2);
  }

  /** Deletes the tiered topics, and repeats that until they are gone. */
  void deleteTopics() {
    readers.forEach(TieredReader::stop);
    List<String> names =
        Stream.of(TOPIC_NAME, RECREATED_TOPIC_NAME, TransactionClients.TOPIC_NAME)
            .filter(name -> findTopic(name) != null)
            .toList();
    names.forEach(this::deleteTopic);
    scheduler.scheduleMs(1_000, this::deleteTopics);
  }

  private void produceRecord(TieredReader reader, int sequence) {
    if (isStopped) {
      return;
    }
    // The timestamps rise, but not in order.
    long timestamp = DataClients.RECORD_TIMESTAMP_MS + sequence + Math.floorMod(sequence * 7, 23);
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(PRODUCER_ID, (short) 0, sequence)
            .append(timestamp, null, ByteBuffer.allocate(Long.BYTES).putLong(0, sequence))
            .build(0, -1);
    sendBatch(
        reader.getId(),
        batch.duplicate(),
        result -> {
          boolean isAcknowledged = result != null && result.errorCode() == ErrorCode.NONE.code();
          if (result != null
              && (isAcknowledged
                  ? result.baseOffset() != sequence
                  : result.errorCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER.code())) {
            throw new SafetyViolation(
                "Tiered records: sequence %d of the only producer got %s"
                    .formatted(sequence, result));
          }
          if (isAcknowledged) {
            reader.addBatch(sequence, RecordBatch.wrap(batch));
          }
          scheduler.scheduleMs(
              random.nextInt(60),
              () -> produceRecord(reader, isAcknowledged ? sequence + 1 : sequence));
        });
  }

  private void sendBatch(
      PartitionId id, ByteBuffer batch, Consumer<ProduceResponse.@Nullable Partition> listener) {
    var topic =
        new ProduceRequest.Topic(
            "",
            id.topicId(),
            List.of(new ProduceRequest.Partition(id.index(), new Records.Memory(batch))));
    cluster.sendRequest(
        cluster.pickLeader(id),
        new ProduceRequest(null, (short) -1, 800, List.of(topic)),
        response ->
            listener.accept(
                response == null
                    ? null
                    : response.responses().getFirst().partitionResponses().getFirst()));
  }

  private void writeRecreatedTopic() {
    Topic topic = findTopic(RECREATED_TOPIC_NAME);
    if (topic != null) {
      sendBatch(
          new PartitionId(topic.id(), 0),
          new RecordBatchBuilder()
              .append(DataClients.RECORD_TIMESTAMP_MS, null, ByteBuffer.allocate(100))
              .build(0, -1),
          _ -> {});
    }
  }

  private void toggleRecreatedTopic() {
    if (findTopic(RECREATED_TOPIC_NAME) == null) {
      createTopic(RECREATED_TOPIC_NAME);
    } else {
      deleteTopic(RECREATED_TOPIC_NAME);
    }
  }

  private void deleteTopic(String name) {
    sendToController(
        new DeleteTopicsRequest(
            List.of(new DeleteTopicsRequest.Topic(name, Uuid.ZERO)), List.of(), 0));
  }

  private void reassignPartition() {
    var nodes = new ArrayList<>(cluster.getBrokerNodes());
    Collections.shuffle(nodes, random);
    var partition =
        new AlterPartitionReassignmentsRequest.Partition(
            random.nextInt(PARTITION_COUNT),
            nodes.stream().limit(3).mapToInt(QuorumNode::getId).toArray());
    var topic =
        new AlterPartitionReassignmentsRequest.Topic(
            random.nextBoolean() ? TOPIC_NAME : TransactionClients.TOPIC_NAME, List.of(partition));
    sendToController(new AlterPartitionReassignmentsRequest(0, true, List.of(topic)));
  }

  private void moveBetweenDirectories() {
    SimulatedBroker broker =
        cluster.findBroker(scheduler.pickRandom(cluster.getBrokerNodes()).getId());
    if (broker != null) {
      broker.moveReplica();
    }
  }

  private void deleteRecords() {
    TieredReader reader = scheduler.pickRandom(archiveReaders);
    long offset = random.nextLong(reader.getEndOffset() + 1) * random.nextInt(1, 5) / 4;
    reader.allowDeletion(offset);
    var topic =
        new DeleteRecordsRequest.Topic(
            TOPIC_NAME,
            List.of(new DeleteRecordsRequest.Partition(reader.getId().index(), offset)));
    cluster.sendRequest(
        cluster.pickLeader(reader.getId()),
        new DeleteRecordsRequest(List.of(topic), 800),
        response -> {
          if (response != null
              && response.topics().getFirst().partitions().getFirst().errorCode()
                  == ErrorCode.NONE.code()) {
            scheduler.countEvent("tiered records deleted");
            reader.confirmDeletion(offset);
          }
        });
  }

  private void sendToController(Request<?> request) {
    QuorumNode leader = cluster.getQuorum().findLeader();
    if (leader != null) {
      cluster.sendRequest(leader, request, _ -> {});
    }
  }

  private @Nullable Topic findTopic(String name) {
    return cluster.getHistory().getLatestImage().getTopic(name);
  }

  private void repeatAction(int meanIntervalMs, Runnable action) {
    scheduler.scheduleMs(
        random.nextInt(2 * meanIntervalMs),
        () -> {
          if (!isStopped) {
            action.run();
            repeatAction(meanIntervalMs, action);
          }
        });
  }
}
