package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Idempotent {@code acks=all} producers, a consumer and a reader of the end offset for one
 * partition.
 */
final class DataClients {
  private static final int PRODUCER_COUNT = 2;
  private static final int PRODUCE_TIMEOUT_MS = 800;

  /** Older than any broker's wall clock after its jumps, since brokers refuse future timestamps. */
  static final long RECORD_TIMESTAMP_MS = 1_799_900_000_000L;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RecordTracker tracker;
  private final int meanIntervalMs;
  private long acknowledgedCount;
  private long consumedOffset;
  private boolean isProducing = true;

  DataClients(SimulatedCluster cluster, RecordTracker tracker, int meanIntervalMs) {
    this.cluster = cluster;
    this.tracker = tracker;
    this.meanIntervalMs = meanIntervalMs;
    scheduler = cluster.getScheduler();
  }

  void start() {
    for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      produce(producerId, 0);
    }
    consume();
    listEndOffset();
  }

  void stopProducing() {
    isProducing = false;
  }

  /** Returns whether a record has been acknowledged and consumed since this call. */
  BooleanSupplier expectProgress() {
    long previousCount = acknowledgedCount;
    long previousEndOffset = tracker.getEndOffset();
    return () ->
        acknowledgedCount > previousCount + PRODUCER_COUNT && consumedOffset > previousEndOffset;
  }

  /** Sends one record, and repeats it with the same sequence number until it is acknowledged. */
  private void produce(int producerId, int sequence) {
    if (!isProducing) {
      return;
    }
    long value = (long) sequence * PRODUCER_COUNT + producerId;
    ByteBuffer batch =
        new RecordBatchBuilder()
            .setProducer(producerId, (short) 0, sequence)
            .append(RECORD_TIMESTAMP_MS, null, ByteBuffer.allocate(Long.BYTES).putLong(0, value))
            .build(0, -1);
    var topic =
        new ProduceRequest.Topic(
            "",
            tracker.getId().topicId(),
            List.of(
                new ProduceRequest.Partition(tracker.getId().index(), new Records.Memory(batch))));
    cluster.sendRequest(
        pickBroker(),
        new ProduceRequest(null, (short) -1, PRODUCE_TIMEOUT_MS, List.of(topic)),
        response -> {
          boolean isAcknowledged =
              response != null
                  && handleProduceResult(
                      response.responses().getFirst().partitionResponses().getFirst(), value);
          scheduleNext(() -> produce(producerId, isAcknowledged ? sequence + 1 : sequence));
        });
  }

  private boolean handleProduceResult(ProduceResponse.Partition result, long value) {
    if (result.errorCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER.code()) {
      throw tracker.createViolation(
          "an outdated answer refused value %d, whose predecessor is acknowledged, as out of order"
              .formatted(value));
    }
    if (result.errorCode() != ErrorCode.NONE.code()) {
      scheduler.countEvent("produce refused: " + ErrorCode.forCode(result.errorCode()));
      return false;
    }
    scheduler.trace(() ->
        "acknowledged value %d at %d-%d"
            .formatted(value, tracker.getId().index(), result.baseOffset()));
    scheduler.countEvent("record acknowledged");
    acknowledgedCount++;
    tracker.addRecord(result.baseOffset(), value);
    return true;
  }

  private void consume() {
    long offset = Math.max(0, consumedOffset - scheduler.getRandom().nextInt(3));
    var position =
        new FetchRequestBuilder.Partition()
            .setPartition(tracker.getId().index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(1 << 20)
            .build();
    var request =
        new FetchRequestBuilder()
            .setTopics(
                List.of(new FetchRequest.Topic("", tracker.getId().topicId(), List.of(position))))
            .build();
    cluster.sendRequest(
        pickBroker(),
        request,
        response -> {
          if (response != null && !response.responses().isEmpty()) {
            if (response.responses().getFirst().partitions().getFirst().errorCode()
                == ErrorCode.OFFSET_OUT_OF_RANGE.code()) {
              throw tracker.createViolation(
                  "an outdated answer refused the consumer's offset %d".formatted(offset));
            }
            long expectedOffset = offset;
            for (RecordBatch batch :
                RecordBatch.split(
                    requireNonNull(
                            response.responses().getFirst().partitions().getFirst().records())
                        .toBuffer())) {
              if (batch.baseOffset() != expectedOffset++) {
                throw tracker.createViolation(
                    "a fetch from offset %d returned %s out of order".formatted(offset, batch));
              }
              tracker.addRecord(batch.baseOffset(), RecordTracker.readValue(batch));
              consumedOffset = Math.max(consumedOffset, batch.endOffset());
            }
          }
          scheduleNext(this::consume);
        });
  }

  private void listEndOffset() {
    long knownEndOffset = tracker.getEndOffset();
    var lookup =
        new ListOffsetsRequest.Partition(tracker.getId().index(), -1, ListOffsetsRequest.LATEST);
    var topic = new ListOffsetsRequest.Topic(SimulatedCluster.DATA_TOPIC_NAME, List.of(lookup));
    cluster.sendRequest(
        pickBroker(),
        new ListOffsetsRequest(-1, (byte) 0, List.of(topic), 0),
        response -> {
          ListOffsetsResponse.Partition result =
              response == null ? null : response.topics().getFirst().partitions().getFirst();
          if (result != null && result.errorCode() == ErrorCode.NONE.code()) {
            scheduler.countEvent("end offset listed");
            if (result.offset() < knownEndOffset) {
              throw tracker.createViolation(
                  "an outdated answer gave end offset %d after clients knew offset %d"
                      .formatted(result.offset(), knownEndOffset - 1));
            }
          }
          scheduleNext(this::listEndOffset);
        });
  }

  private QuorumNode pickBroker() {
    return cluster.pickLeader(tracker.getId());
  }

  private void scheduleNext(Runnable action) {
    scheduler.scheduleMs(scheduler.getRandom().nextInt(2 * meanIntervalMs), action);
  }
}
