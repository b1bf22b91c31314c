package io.towline.server.demo;

import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.server.client.BrokerClient;
import io.towline.server.client.BrokerClient.PartitionLeader;
import io.towline.server.client.Retry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Produces numbered events to one partition with an idempotent producer, and reads them back. */
final class ShipmentStream {
  static final String TOPIC = "shipments";
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int EVENTS_PER_BATCH = 10;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);
  private static final List<String> STATES = List.of("booked", "loaded", "in-transit", "delivered");

  private final int partitionIndex;
  private final List<InetSocketAddress> brokers;
  private final AtomicLong longestLatencyNanos = new AtomicLong();
  private final AtomicInteger acknowledgedCount = new AtomicInteger();
  private volatile boolean isStopped;
  private @Nullable PartitionLeader leader;

  ShipmentStream(int partitionIndex, List<InetSocketAddress> brokers) {
    this.partitionIndex = partitionIndex;
    this.brokers = brokers;
  }

  int getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Returns the longest wait for an acknowledgement since the previous call. */
  Duration takeLongestLatency() {
    return Duration.ofNanos(longestLatencyNanos.getAndSet(0));
  }

  void stop() {
    isStopped = true;
  }

  /** Produces until {@link #stop}, then compares the partition with what was acknowledged. */
  EventTally produceAndVerify() throws IOException {
    try (var client = new BrokerClient(brokers)) {
      InitProducerIdResponse producer = Retry.runUntilSuccess(TIMEOUT, client::initProducerId);
      while (!isStopped) {
        ByteBuffer batch = buildBatch(producer, acknowledgedCount.get());
        long startNanos = System.nanoTime();
        Retry.runUntilSuccess(TIMEOUT, () -> produceOnce(client, batch));
        longestLatencyNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
        acknowledgedCount.addAndGet(EVENTS_PER_BATCH);
        Retry.sleep(BATCH_INTERVAL);
      }
      List<String> acknowledged =
          IntStream.range(0, acknowledgedCount.get()).mapToObj(this::formatEvent).toList();
      return EventTally.compareEvents(
          acknowledged, Retry.runUntilSuccess(TIMEOUT, () -> readEvents(client)));
    }
  }

  private long produceOnce(BrokerClient client, ByteBuffer batch) throws IOException {
    PartitionLeader target = leader != null ? leader : client.findLeader(TOPIC, partitionIndex);
    // A failed attempt leaves no leader, so that the next one looks it up.
    leader = null;
    long baseOffset = client.produce(target, batch);
    leader = target;
    return baseOffset;
  }

  private List<String> readEvents(BrokerClient client) throws IOException {
    PartitionLeader source = client.findLeader(TOPIC, partitionIndex);
    var events = new ArrayList<String>();
    for (var batches = client.fetch(source, 0);
        !batches.isEmpty();
        batches = client.fetch(source, batches.getLast().endOffset())) {
      for (RecordBatch batch : batches) {
        batch.ensureValid();
        for (var cursor = batch.openCursor(); cursor.next(); ) {
          events.add(StandardCharsets.UTF_8.decode(cursor.requireValue()).toString());
        }
      }
    }
    return events;
  }

  private ByteBuffer buildBatch(InitProducerIdResponse producer, int firstSequence) {
    var builder =
        new RecordBatchBuilder()
            .setProducer(producer.producerId(), producer.producerEpoch(), firstSequence);
    for (int sequence = firstSequence; sequence < firstSequence + EVENTS_PER_BATCH; sequence++) {
      builder.append(
          System.currentTimeMillis(), null, StandardCharsets.UTF_8.encode(formatEvent(sequence)));
    }
    return builder.build(0, -1);
  }

  private String formatEvent(int sequence) {
    return "{\"shipment\":\"S%d-%d\",\"state\":\"%s\"}"
        .formatted(partitionIndex, sequence / STATES.size(), STATES.get(sequence % STATES.size()));
  }
}
