package io.towline.bench.data;

import io.netty.channel.EventLoop;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.record.RecordBatchBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A producer that behaves on the wire as the Java producer does with {@code linger.ms=0}, without
 * its thread and buffers: a connection per leader, five requests in flight on each, one batch per
 * partition in a request, and retries in order with the same sequences.
 */
final class WireProducer implements LoadProducer {
  private static final int MAX_IN_FLIGHT = 5;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /** The buffers that all producers of an event loop share. */
  record Buffers(RecordBatchBuilder builder, ByteBuffer value) {}

  private record Batch(Outbox outbox, int firstSequence, long[] dueNanos, ByteBuffer bytes) {}

  /** One stream's records that are not yet acknowledged. */
  private static final class Outbox {
    final int stream;
    final int partition;
    final LongArrayFIFOQueue unsentDueNanos = new LongArrayFIFOQueue();
    final ArrayDeque<Batch> retries = new ArrayDeque<>(1);
    int nextSequence;
    int inFlightCount;
    boolean isPaused;
    boolean isQueued;

    /**
     * False until a batch is acknowledged, and again while retries remain. Stock accepts an unknown
     * producer's second batch after refusing its first, which would fail the order check.
     */
    boolean mayPipeline;

    Routes.Leader leader = new Routes.Leader(-1, -1);

    Outbox(int stream, int partition) {
      this.stream = stream;
      this.partition = partition;
    }
  }

  /** The connection to one leader, and the streams that wait for it. */
  private static final class Link {
    final RequestSender sender;
    final ArrayDeque<Outbox> ready = new ArrayDeque<>(1);
    int inFlightCount;

    Link(RequestSender sender) {
      this.sender = sender;
    }
  }

  private final LoadContext context;
  private final EventLoop eventLoop;
  private final Buffers buffers;
  private final long producerId;
  private final int maxBatchRecordCount;
  private final Outbox[] outboxes;
  private final Int2ObjectOpenHashMap<Link> links = new Int2ObjectOpenHashMap<>(2);
  private boolean isClosed;

  WireProducer(
      LoadContext context,
      int producerIndex,
      long producerId,
      EventLoop eventLoop,
      Buffers buffers) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.buffers = buffers;
    this.producerId = producerId;
    RecordTracker tracker = context.tracker();
    maxBatchRecordCount = getMaxBatchRecordCount(context.workload());
    int firstStream = producerIndex * tracker.getStreamsPerProducer();
    outboxes =
        IntStream.range(firstStream, firstStream + tracker.getStreamsPerProducer())
            .mapToObj(stream -> new Outbox(stream, tracker.getPartition(stream)))
            .toArray(Outbox[]::new);
  }

  static int getMaxBatchRecordCount(Workload workload) {
    int recordBytes =
        workload.getInt("record.bytes") + RecordBatchBuilder.MAX_RECORD_OVERHEAD_BYTES;
    return Math.max(1, workload.getInt("batch.bytes") / recordBytes);
  }

  @Override
  public void offer(int stream, int recordCount, long dueNanos) {
    Outbox outbox = outboxes[stream % outboxes.length];
    for (int index = 0; index < recordCount; index++) {
      outbox.unsentDueNanos.enqueue(dueNanos);
    }
    routeOutbox(outbox);
  }

  /** Offers a whole batch to each stream that has none waiting. */
  @Override
  public int saturate() {
    int count = 0;
    for (Outbox outbox : outboxes) {
      if (outbox.unsentDueNanos.isEmpty()) {
        long nowNanos = System.nanoTime();
        for (int index = 0; index < maxBatchRecordCount; index++, count++) {
          outbox.unsentDueNanos.enqueue(nowNanos);
        }
        routeOutbox(outbox);
      }
    }
    return count;
  }

  @Override
  public void close() {
    eventLoop.execute(() -> {
      isClosed = true;
      links.values().forEach(link -> link.sender.close());
    });
  }

  private void routeOutbox(Outbox outbox) {
    if (isClosed
        || outbox.isQueued
        || outbox.isPaused
        || (outbox.unsentDueNanos.isEmpty() && outbox.retries.isEmpty())) {
      return;
    }
    if (outbox.inFlightCount > 0 && !outbox.mayPipeline) {
      return;
    }
    Routes.Leader leader = context.routes().getLeader(outbox.partition);
    if (leader.id() != outbox.leader.id() && outbox.inFlightCount > 0) {
      // The batches on the old connection resolve first, so that none is overtaken.
      return;
    }
    outbox.leader = leader;
    if (leader.id() < 0) {
      outbox.isPaused = true;
      resumeLater(outbox);
      return;
    }
    Link link = links.get(leader.id());
    if (link == null) {
      link = new Link(context.routes().connect(leader.id(), eventLoop, this::refreshMetadata));
      links.put(leader.id(), link);
      context.meters().connectionCount.increment();
    }
    outbox.isQueued = true;
    link.ready.add(outbox);
    sendRequest(link);
  }

  private void refreshMetadata() {
    Arrays.stream(outboxes).forEach(outbox -> context.routes().markStale(outbox.partition));
  }

  private void sendRequest(Link link) {
    if (link.inFlightCount >= MAX_IN_FLIGHT) {
      return;
    }
    var batches = new ArrayList<Batch>(link.ready.size());
    var topics = new LinkedHashMap<Uuid, ProduceRequest.Topic>(2);
    Routes routes = context.routes();
    for (int sizeBytes = 0; !link.ready.isEmpty() && sizeBytes < MAX_REQUEST_BYTES; ) {
      Outbox outbox = link.ready.remove();
      outbox.isQueued = false;
      if (!outbox.isPaused) {
        Batch batch = outbox.retries.isEmpty() ? buildBatch(outbox) : outbox.retries.remove();
        outbox.inFlightCount++;
        sizeBytes += batch.bytes.remaining();
        batches.add(batch);
        topics
            .computeIfAbsent(
                routes.getTopicId(outbox.partition),
                id ->
                    new ProduceRequest.Topic(
                        routes.getTopicName(outbox.partition), id, new ArrayList<>(1)))
            .partitionData()
            .add(
                new ProduceRequest.Partition(
                    routes.getIndex(outbox.partition), new Records.Memory(batch.bytes)));
      }
    }
    if (batches.isEmpty()) {
      return;
    }
    link.inFlightCount++;
    context.meters().requestCount.increment();
    var request =
        new ProduceRequest(null, (short) -1, Routes.TIMEOUT_MS, List.copyOf(topics.values()));
    Futures.handleResult(
        link.sender.send(request, VersionRange.atLeast(13), Routes.TIMEOUT_MS),
        (response, _) -> handleResponse(link, batches, response));
    batches.forEach(batch -> routeOutbox(batch.outbox));
  }

  private Batch buildBatch(Outbox outbox) {
    long[] dueNanos = new long[Math.min(outbox.unsentDueNanos.size(), maxBatchRecordCount)];
    int firstSequence = outbox.nextSequence;
    long timestamp = System.currentTimeMillis();
    buffers.builder.setProducer(producerId, (short) 0, firstSequence);
    for (int index = 0; index < dueNanos.length; index++) {
      dueNanos[index] = outbox.unsentDueNanos.dequeueLong();
      buffers.builder.append(
          timestamp,
          null,
          context
              .tracker()
              .writeValue(buffers.value, outbox.stream, outbox.nextSequence++, dueNanos[index]));
    }
    return new Batch(outbox, firstSequence, dueNanos, buffers.builder.build(0, -1));
  }

  private void handleResponse(Link link, List<Batch> batches, @Nullable ProduceResponse response) {
    link.inFlightCount--;
    var results = new Int2ObjectOpenHashMap<ProduceResponse.Partition>(batches.size());
    if (response != null) {
      response
          .responses()
          .forEach(topic ->
              topic
                  .partitionResponses()
                  .forEach(result ->
                      results.put(
                          context.routes().getPartition(topic.topicId(), result.index()), result)));
    }
    for (Batch batch : batches) {
      Outbox outbox = batch.outbox;
      ProduceResponse.Partition result = results.get(outbox.partition);
      outbox.inFlightCount--;
      if (result != null && result.errorCode() == ErrorCode.NONE.code()) {
        acknowledge(batch, result.baseOffset());
        outbox.mayPipeline = outbox.retries.isEmpty();
      } else {
        prepareRetry(batch, result);
      }
      if (outbox.isPaused && outbox.inFlightCount == 0) {
        resumeLater(outbox);
      }
      routeOutbox(outbox);
    }
    sendRequest(link);
  }

  private void acknowledge(Batch batch, long baseOffset) {
    long nowNanos = System.nanoTime();
    for (int index = 0; index < batch.dueNanos.length; index++) {
      context
          .tracker()
          .acknowledged
          .add(batch.outbox.stream, batch.firstSequence + index, baseOffset + index);
      Meters.recordSince(context.meters().produceMicros, batch.dueNanos[index], nowNanos);
    }
    context.meters().acknowledgedCount.add(batch.dueNanos.length);
  }

  private void prepareRetry(Batch batch, ProduceResponse.@Nullable Partition result) {
    Outbox outbox = batch.outbox;
    if (result != null) {
      ErrorCode error = ErrorCode.forCode(result.errorCode());
      boolean followsFailure = error == ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER && outbox.isPaused;
      if (!error.isRetriable() && !followsFailure) {
        context
            .meters()
            .reportViolation(
                "Stream %d got %s at sequence %d: %s"
                    .formatted(outbox.stream, error, batch.firstSequence, result.errorMessage()));
      }
      context
          .routes()
          .updateLeader(
              outbox.partition,
              new Routes.Leader(
                  result.currentLeader().leaderId(), result.currentLeader().leaderEpoch()));
    }
    context.meters().retryCount.increment();
    outbox.mayPipeline = false;
    outbox.isPaused = true;
    // A batch that fails again goes back ahead of the retries that were not yet sent.
    List<Batch> retries =
        Stream.concat(outbox.retries.stream(), Stream.of(batch))
            .sorted(Comparator.comparingInt(Batch::firstSequence))
            .toList();
    outbox.retries.clear();
    outbox.retries.addAll(retries);
  }

  private void resumeLater(Outbox outbox) {
    boolean hasNewLeader =
        context.routes().getLeader(outbox.partition).epoch() > outbox.leader.epoch();
    if (!hasNewLeader) {
      context.routes().markStale(outbox.partition);
    }
    var _ =
        eventLoop.schedule(
            () -> {
              outbox.isPaused = false;
              routeOutbox(outbox);
            },
            hasNewLeader ? 0 : context.workload().getInt("retry.backoff.ms"),
            TimeUnit.MILLISECONDS);
  }
}
