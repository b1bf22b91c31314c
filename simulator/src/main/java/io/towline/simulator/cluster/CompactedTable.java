package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.protocol.record.RecordCursor;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Writes and deletes a few keys of one compacted partition, while the brokers compact it and move
 * their replicas between log directories. Each replica must hold the acknowledged values.
 */
final class CompactedTable {
  static final String TOPIC_NAME = "table";

  private static final int KEY_COUNT = 12;
  private static final int PRODUCE_TIMEOUT_MS = 800;
  private static final long PRODUCER_ID = 0;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final PartitionId id;
  private final int writeIntervalMs;
  private final Map<Long, Long> acknowledgedValues = new TreeMap<>();

  /** The sequence, offset and value of the record that is being written. */
  private int sequence;

  private long pendingKey;
  private boolean isStopped;

  CompactedTable(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    Topic topic = requireNonNull(cluster.getHistory().getLatestImage().getTopic(TOPIC_NAME));
    id = new PartitionId(topic.id(), 0);
    writeIntervalMs = (int) scheduler.drawLogUniform(20, 200);
  }

  static CreateTopicsRequest.Topic createTopic() {
    return new CreateTopicsRequest.Topic(
        TOPIC_NAME,
        1,
        (short) 3,
        List.of(),
        List.of(
            new CreateTopicsRequest.ConfigEntry("cleanup.policy", "compact"),
            new CreateTopicsRequest.ConfigEntry("delete.retention.ms", "0"),
            new CreateTopicsRequest.ConfigEntry("min.cleanable.dirty.ratio", "0")));
  }

  void start() {
    writeNextRecord();
    repeatOnBrokers(20, 200, SimulatedBroker::compactLogs);
    repeatOnBrokers(100, 1_000, SimulatedBroker::moveReplica);
  }

  void stop() {
    isStopped = true;
  }

  int getRecordCount() {
    return sequence;
  }

  /** Returns whether every replica is in sync, and has passed its check. */
  boolean isReplicated() {
    Partition partition =
        requireNonNull(cluster.getHistory().getLatestImage().getPartition(id.topicId(), 0));
    return Arrays.stream(partition.replicas())
        .allMatch(brokerId -> partition.isInIsr(brokerId) && checkReplica(brokerId));
  }

  private void repeatOnBrokers(int minMs, int maxMs, Consumer<SimulatedBroker> action) {
    scheduler.scheduleMs(
        scheduler.drawLogUniform(minMs, maxMs),
        () -> {
          int brokerId = scheduler.pickRandom(cluster.getBrokerNodes()).getId();
          SimulatedBroker broker = cluster.findBroker(brokerId);
          if (broker != null) {
            var _ = checkReplica(brokerId);
            action.accept(broker);
          }
          if (!isStopped) {
            repeatOnBrokers(minMs, maxMs, action);
          }
        });
  }

  private void writeNextRecord() {
    pendingKey = scheduler.getRandom().nextInt(KEY_COUNT);
    sendRecord(/* isTombstone= */ scheduler.getRandom().nextInt(3) == 0);
  }

  private void sendRecord(boolean isTombstone) {
    if (isStopped) {
      return;
    }
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(PRODUCER_ID, (short) 0, sequence)
            .append(
                DataClients.RECORD_TIMESTAMP_MS,
                encodeLong(pendingKey),
                isTombstone ? null : encodeLong(sequence))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            "", id.topicId(), List.of(new ProduceRequest.Partition(0, new Records.Memory(batch))));
    cluster.sendRequest(
        cluster.pickLeader(id),
        new ProduceRequest(null, (short) -1, PRODUCE_TIMEOUT_MS, List.of(topic)),
        response -> {
          boolean isAcknowledged =
              response != null
                  && handleResult(
                      response.responses().getFirst().partitionResponses().getFirst(), isTombstone);
          scheduler.scheduleMs(
              scheduler.getRandom().nextInt(2 * writeIntervalMs),
              isAcknowledged ? this::writeNextRecord : () -> sendRecord(isTombstone));
        });
  }

  private boolean handleResult(ProduceResponse.Partition result, boolean isTombstone) {
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    if (error == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER
        || (error == ErrorCode.NONE && result.baseOffset() != sequence)) {
      throw new SafetyViolation(
          "Compaction: sequence %d got %s and offset %d"
              .formatted(sequence, error, result.baseOffset()));
    }
    if (error != ErrorCode.NONE) {
      return false;
    }
    if (isTombstone) {
      acknowledgedValues.remove(pendingKey);
    } else {
      acknowledgedValues.put(pendingKey, (long) sequence);
    }
    sequence++;
    return true;
  }

  /** Returns false if the replica is absent or lacks an acknowledged offset. */
  private boolean checkReplica(int brokerId) {
    PartitionReplica replica = cluster.findReplica(brokerId, id);
    if (replica == null || replica.getLog().getHighWatermark() < sequence) {
      return false;
    }
    Map<Long, Long> actual = readValues(replica.getLog());
    var expected = new TreeMap<>(acknowledgedValues);
    actual.remove(pendingKey);
    expected.remove(pendingKey);
    if (!actual.equals(expected)) {
      throw new SafetyViolation(
          "Compaction: broker %d has the values %s, expected %s"
              .formatted(brokerId, actual, expected));
    }
    scheduler.countEvent("compacted replica checked");
    return true;
  }

  private static Map<Long, Long> readValues(PartitionLog log) {
    var values = new TreeMap<Long, Long>();
    try {
      log.forEachBatch(
          0,
          batch -> {
            for (RecordCursor record = RecordBatch.wrap(batch).openCursor(); record.next(); ) {
              long key = requireNonNull(record.key()).getLong();
              if (record.valueSize() < 0) {
                values.remove(key);
              } else {
                values.put(key, record.requireValue().getLong());
              }
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return values;
  }

  private static ByteBuffer encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, value);
  }
}
