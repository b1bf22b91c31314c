package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.BatchReply;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.HistoryWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * An idempotent producer of one partition that sends each copy of a batch to a random broker, and
 * often repeats an acknowledged one as if the reply had been lost. A deposed leader thus gets
 * sequences that only its successor can validate, and a new leader gets retries.
 */
final class RetryingProducer implements Client {
  /** Far above the producer ids that a new cluster allocates. */
  private static final int PRODUCER_ID = 1_000_000_000;

  private static final String KEY = "retried";
  private static final int PRODUCE_VERSION = 9;
  private static final int REPLICATION_TIMEOUT_MS = 300;
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private final HistoryWriter history;
  private final TopicPartition partition;
  private final List<Integer> brokerIds;
  private final List<NodeChannel> channels;
  private int sequence;
  private long timestampMs;
  private long firstSendMicros;
  private boolean isAcknowledged;

  RetryingProducer(TopicPartition partition, Target target, HistoryWriter history) {
    this.history = history;
    this.partition = partition;
    brokerIds = List.copyOf(target.brokers().keySet());
    channels =
        brokerIds.stream().map(id -> target.createChannel(id, Target.REQUEST_TIMEOUT)).toList();
    startBatch(0);
  }

  @Override
  public void runStep() {
    var random = ThreadLocalRandom.current();
    int brokerIndex = random.nextInt(brokerIds.size());
    long startMicros = history.getTimeMicros();
    channels
        .get(brokerIndex)
        .send(buildRequest(), PRODUCE_VERSION)
        .map(response -> response.responses().getFirst().partitionResponses().getFirst())
        .ifPresent(reply -> recordReply(brokerIds.get(brokerIndex), reply, startMicros));
    if (isAcknowledged && random.nextInt(3) == 0) {
      startBatch(sequence + 1);
    }
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    if (!isAcknowledged) {
      recordProduced(-1);
    }
    channels.forEach(NodeChannel::close);
  }

  private void startBatch(int nextSequence) {
    sequence = nextSequence;
    firstSendMicros = history.getTimeMicros();
    timestampMs = System.currentTimeMillis();
    isAcknowledged = false;
  }

  private ProduceRequest buildRequest() {
    String value = Integer.toString(sequence);
    var record =
        new SimpleRecord(
            timestampMs,
            KEY.getBytes(StandardCharsets.UTF_8),
            value.getBytes(StandardCharsets.UTF_8),
            new Header[] {DataTopics.createIdHeader(PRODUCER_ID, sequence, value)});
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, PRODUCER_ID, (short) 0, sequence, record);
    var data =
        new ProduceRequest.Partition(partition.partition(), new Records.Memory(batch.buffer()));
    return new ProduceRequest(
        null,
        (short) -1,
        REPLICATION_TIMEOUT_MS,
        List.of(new ProduceRequest.Topic(partition.topic(), Uuid.ZERO, List.of(data))));
  }

  private void recordReply(int brokerId, ProduceResponse.Partition reply, long startMicros) {
    ErrorCode error = ErrorCode.forCode(reply.errorCode());
    boolean isSequenceError =
        error == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER || error == ErrorCode.UNKNOWN_PRODUCER_ID;
    if (error == ErrorCode.NONE || isSequenceError) {
      history.append(
          new BatchReply(
              partition.toString(),
              brokerId,
              PRODUCER_ID,
              sequence,
              isSequenceError,
              reply.baseOffset(),
              startMicros));
    } else if (!error.isRetriable()) {
      history.appendFailure("Produce to " + partition + " on broker " + brokerId, error);
    }
    if (error == ErrorCode.NONE && !isAcknowledged) {
      isAcknowledged = true;
      recordProduced(reply.baseOffset());
    }
  }

  private void recordProduced(long offset) {
    history.append(
        new Produced(
            partition.toString(),
            PRODUCER_ID,
            sequence,
            KEY,
            /* isTombstone= */ false,
            isAcknowledged,
            offset,
            firstSendMicros,
            history.getTimeMicros()));
  }
}
