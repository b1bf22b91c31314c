package io.towline.bench.data;

import io.netty.channel.EventLoop;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions from their start through a fetch session per leader. It checks that each
 * stream's records are intact, in their partition, in order and without a gap or a duplicate.
 */
final class CheckingConsumer {
  private static final int MAX_WAIT_MS = 500;
  private static final int MAX_PARTITION_BYTES = 1 << 20;
  private static final int MAX_RESPONSE_BYTES = 50 << 20;

  /** The session with one leader. */
  private final class Session {
    final RequestSender sender;
    final Set<Integer> partitions = new HashSet<>();
    final Set<Integer> changed = new LinkedHashSet<>();
    final Set<Integer> forgotten = new HashSet<>();
    int id;
    int epoch;
    boolean isInFlight;

    Session(int brokerId) {
      sender = context.routes().connect(brokerId, eventLoop, () -> {});
    }
  }

  private final LoadContext context;
  private final EventLoop eventLoop;
  private final RecordTracker.Tally tally;
  private final Int2LongOpenHashMap nextOffsets = new Int2LongOpenHashMap();
  private final Map<Integer, Session> sessions = new HashMap<>();
  private boolean isClosed;

  /** Starts to read {@code partitions}, and adds their records to {@code tally}. */
  CheckingConsumer(
      LoadContext context,
      EventLoop eventLoop,
      List<Integer> partitions,
      RecordTracker.Tally tally) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.tally = tally;
    eventLoop.execute(() -> assign(partitions));
  }

  void close() {
    eventLoop
        .submit(() -> {
          isClosed = true;
          sessions.values().forEach(session -> session.sender.close());
        })
        .syncUninterruptibly();
  }

  private void assign(List<Integer> partitions) {
    var leaderless = new ArrayList<Integer>();
    for (int partition : partitions) {
      int leaderId = context.routes().getLeader(partition).id();
      if (leaderId < 0) {
        leaderless.add(partition);
      } else {
        Session session = sessions.computeIfAbsent(leaderId, Session::new);
        session.partitions.add(partition);
        session.changed.add(partition);
        session.forgotten.remove(partition);
      }
    }
    reassignLater(leaderless);
    List.copyOf(sessions.values()).forEach(this::sendFetch);
  }

  private void reassignLater(List<Integer> partitions) {
    if (!partitions.isEmpty() && !isClosed) {
      partitions.forEach(context.routes()::markStale);
      var _ =
          eventLoop.schedule(
              () -> assign(partitions),
              context.workload().getInt("retry.backoff.ms"),
              TimeUnit.MILLISECONDS);
    }
  }

  private void sendFetch(Session session) {
    if (isClosed || session.isInFlight || session.partitions.isEmpty()) {
      return;
    }
    Routes routes = context.routes();
    var topics = new LinkedHashMap<Uuid, FetchRequest.Topic>();
    for (int partition : session.epoch == 0 ? session.partitions : session.changed) {
      topics
          .computeIfAbsent(
              routes.getTopicId(partition), id -> new FetchRequest.Topic("", id, new ArrayList<>()))
          .partitions()
          .add(
              new FetchRequest.Partition(
                  routes.getIndex(partition),
                  -1,
                  nextOffsets.get(partition),
                  -1,
                  -1,
                  MAX_PARTITION_BYTES,
                  Uuid.ZERO,
                  Long.MAX_VALUE));
    }
    FetchRequest request =
        new FetchRequestBuilder()
            .setMaxWaitMs(MAX_WAIT_MS)
            .setMinBytes(1)
            .setMaxBytes(MAX_RESPONSE_BYTES)
            .setSessionId(session.id)
            .setSessionEpoch(session.epoch)
            .setTopics(List.copyOf(topics.values()))
            .setForgottenTopicsData(
                session.forgotten.stream()
                    .map(partition ->
                        new FetchRequest.ForgottenTopic(
                            "",
                            routes.getTopicId(partition),
                            new int[] {routes.getIndex(partition)}))
                    .toList())
            .build();
    session.changed.clear();
    session.forgotten.clear();
    session.isInFlight = true;
    Futures.handleResult(
        session.sender.send(request, VersionRange.atLeast(13), Routes.TIMEOUT_MS),
        (response, _) -> handleResponse(session, response));
  }

  private void handleResponse(Session session, @Nullable FetchResponse response) {
    session.isInFlight = false;
    if (isClosed) {
      return;
    }
    var failed = new ArrayList<Integer>();
    boolean isUsable = response != null && response.errorCode() == ErrorCode.NONE.code();
    if (response != null && isUsable) {
      for (FetchResponse.Topic topic : response.responses()) {
        for (FetchResponse.Partition result : topic.partitions()) {
          int partition = context.routes().getPartition(topic.topicId(), result.partitionIndex());
          if (!consume(session, partition, result)) {
            failed.add(partition);
          }
        }
      }
      session.id = response.sessionId();
    } else {
      failed.addAll(session.partitions);
      session.id = 0;
    }
    session.epoch = session.id == 0 ? 0 : session.epoch + 1;
    for (int partition : failed) {
      session.partitions.remove(partition);
      session.changed.remove(partition);
      if (session.id != 0) {
        session.forgotten.add(partition);
      }
    }
    reassignLater(failed);
    sendFetch(session);
  }

  /** Returns false if the partition must be routed again. */
  private boolean consume(Session session, int partition, FetchResponse.Partition result) {
    ErrorCode error = ErrorCode.forCode(result.errorCode());
    if (error != ErrorCode.NONE) {
      if (!error.isRetriable()) {
        context
            .meters()
            .reportViolation(
                "Partition %d returned %s at offset %d"
                    .formatted(partition, error, nextOffsets.get(partition)));
      }
      context
          .routes()
          .updateLeader(
              partition,
              new Routes.Leader(
                  result.currentLeader().leaderId(), result.currentLeader().leaderEpoch()));
      return false;
    }
    long nowNanos = System.nanoTime();
    for (RecordBatch batch :
        RecordBatch.split(Objects.requireNonNullElse(result.records(), Records.EMPTY).toBuffer())) {
      if (!batch.isValid() || batch.baseOffset() != nextOffsets.get(partition)) {
        context
            .meters()
            .reportViolation(
                "Partition %d returned %s at offset %d"
                    .formatted(partition, batch, nextOffsets.get(partition)));
      }
      for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
        checkRecord(partition, cursor.offset(), cursor.requireValue().slice(), nowNanos);
      }
      nextOffsets.put(partition, batch.endOffset());
      session.changed.add(partition);
      context.meters().consumedCount.add(batch.recordCount());
    }
    return true;
  }

  private void checkRecord(int partition, long offset, ByteBuffer value, long nowNanos) {
    if (!context.tracker().isIntact(value)) {
      context
          .meters()
          .reportViolation(
              "Partition %d has a damaged record at offset %d".formatted(partition, offset));
      return;
    }
    int stream = value.getInt();
    int sequence = value.getInt();
    if (context.tracker().getPartition(stream) != partition || sequence != tally.counts[stream]) {
      context
          .meters()
          .reportViolation(
              "Partition %d has record %d of stream %d at offset %d, expected record %d"
                  .formatted(partition, sequence, stream, offset, tally.counts[stream]));
    }
    tally.add(stream, sequence, offset);
    Meters.recordSince(context.meters().deliveryMicros, value.getLong(), nowNanos);
  }
}
