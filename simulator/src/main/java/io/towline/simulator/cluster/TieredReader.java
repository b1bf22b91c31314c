package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.PartitionId;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.simulator.check.SafetyViolation;
import io.towline.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads one partition from its start to its end, again and again, with {@code read_committed}. No
 * offset may be skipped or change its batch, each transaction must be listed as its marker says,
 * and a search by timestamp must agree with what was read.
 */
final class TieredReader {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final String topicName;
  private final PartitionId id;

  /** The checksum of each batch that a client knows of, by its offset. A batch has one record. */
  private final NavigableMap<Long, Integer> checksums = new TreeMap<>();

  private final NavigableMap<Long, Long> timestamps = new TreeMap<>();

  /** For each producer with an open transaction in this pass, whether it is listed as aborted. */
  private final Map<Long, Boolean> outcomes = new HashMap<>();

  /** No record from this offset on may be deleted. */
  private long maxStartOffset;

  private long minStartOffset;
  private long readEndOffset;
  private int passCount;
  private boolean isStopped;

  TieredReader(SimulatedCluster cluster, String topicName, PartitionId id) {
    this.cluster = cluster;
    this.topicName = topicName;
    this.id = id;
    scheduler = cluster.getScheduler();
  }

  void start() {
    startPass();
    searchTimestamp();
  }

  void stop() {
    isStopped = true;
  }

  PartitionId getId() {
    return id;
  }

  /** Returns how many passes have reached every record that was known at their start. */
  int getPassCount() {
    return passCount;
  }

  long getEndOffset() {
    return checksums.isEmpty() ? 0 : checksums.lastKey() + 1;
  }

  void allowDeletion(long offset) {
    maxStartOffset = Math.max(maxStartOffset, offset);
  }

  void confirmDeletion(long offset) {
    minStartOffset = Math.max(minStartOffset, offset);
  }

  void addBatch(long offset, RecordBatch batch) {
    Integer known = checksums.putIfAbsent(offset, batch.checksum());
    timestamps.put(offset, batch.maxTimestamp());
    requireThat(
        known == null || known == batch.checksum(),
        "offset %d has another batch than before".formatted(offset));
  }

  private void startPass() {
    long deletedOffset = minStartOffset;
    listOffset(
        ListOffsetsRequest.EARLIEST,
        offset -> {
          if (offset.isEmpty()) {
            scheduleNext(this::startPass);
            return;
          }
          requireThat(
              offset.get() <= maxStartOffset && offset.get() >= deletedOffset,
              "the start offset is %d, expected %d to %d"
                  .formatted(offset.get(), deletedOffset, maxStartOffset));
          outcomes.clear();
          fetchBatches(offset.get(), getEndOffset());
        });
  }

  private void fetchBatches(long offset, long passEndOffset) {
    var position =
        new FetchRequestBuilder.Partition()
            .setPartition(id.index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes((int) scheduler.drawLogUniform(100, 5_000))
            .build();
    var request =
        new FetchRequestBuilder()
            .setIsolationLevel((byte) 1)
            .setMinBytes(1)
            .setMaxWaitMs(300)
            .setTopics(List.of(new FetchRequest.Topic("", id.topicId(), List.of(position))))
            .build();
    cluster.sendRequest(
        cluster.pickLeader(id),
        request,
        response -> {
          FetchResponse.Partition result =
              response == null ? null : Fetches.findPartition(response).orElse(null);
          if (result != null && result.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()) {
            requireThat(offset < maxStartOffset, "offset %d is out of range".formatted(offset));
            scheduleNext(this::startPass);
            return;
          }
          long nextOffset =
              result == null || result.errorCode() != ErrorCode.NONE.code()
                  ? offset
                  : checkBatches(result, offset);
          if (nextOffset >= passEndOffset
              && result != null
              && result.errorCode() == ErrorCode.NONE.code()) {
            passCount++;
            scheduleNext(this::startPass);
          } else {
            scheduleNext(() -> fetchBatches(nextOffset, passEndOffset));
          }
        });
  }

  private long checkBatches(FetchResponse.Partition result, long fetchOffset) {
    var aborted =
        new ArrayList<>(Objects.requireNonNullElse(result.abortedTransactions(), List.of()));
    long offset = fetchOffset;
    for (RecordBatch batch : Fetches.readBatches(result)) {
      requireThat(
          batch.baseOffset() == offset,
          "a fetch from offset %d returned %s out of order".formatted(fetchOffset, batch));
      addBatch(offset, batch);
      offset = batch.endOffset();
      Predicate<FetchResponse.AbortedTransaction> includesBatch =
          range ->
              range.producerId() == batch.producerId() && range.firstOffset() <= batch.baseOffset();
      TransactionMarker marker = TransactionMarker.parse(batch);
      if (marker != null) {
        Boolean wasListed = outcomes.remove(batch.producerId());
        requireThat(
            wasListed == null || wasListed != marker.isCommit(),
            "the transaction before the marker at offset %d was listed with the other outcome"
                .formatted(batch.baseOffset()));
        aborted.removeIf(includesBatch);
      } else if (batch.isTransactional()) {
        boolean isListed = aborted.stream().anyMatch(includesBatch);
        requireThat(
            outcomes.computeIfAbsent(batch.producerId(), _ -> isListed) == isListed,
            "the transaction at offset %d has both outcomes".formatted(batch.baseOffset()));
      }
    }
    readEndOffset = Math.max(readEndOffset, offset);
    return offset;
  }

  private void searchTimestamp() {
    long firstOffset = maxStartOffset;
    if (readEndOffset <= firstOffset) {
      scheduleNext(this::searchTimestamp);
      return;
    }
    long timestamp =
        requireNonNull(timestamps.get(scheduler.getRandom().nextLong(firstOffset, readEndOffset)));
    long endOffset = readEndOffset;
    listOffset(
        timestamp,
        found -> {
          // A record that may be deleted may be the answer or not.
          Optional<Long> expected =
              timestamps
                  .subMap(maxStartOffset, Math.max(maxStartOffset, endOffset))
                  .entrySet()
                  .stream()
                  .filter(entry -> entry.getValue() >= timestamp)
                  .map(Map.Entry::getKey)
                  .findFirst();
          if (found.isPresent() && expected.isPresent()) {
            scheduler.countEvent("timestamp search checked");
            requireThat(
                found.equals(expected)
                    || (found.get() >= 0
                        && found.get() < maxStartOffset
                        && timestamps.getOrDefault(found.get(), timestamp) >= timestamp),
                "the search for timestamp %d returned offset %d, expected %d"
                    .formatted(timestamp, found.get(), expected.get()));
          }
          scheduler.scheduleMs(300, () -> scheduleNext(this::searchTimestamp));
        });
  }

  private void listOffset(long timestamp, Consumer<Optional<Long>> listener) {
    var topic =
        new ListOffsetsRequest.Topic(
            topicName, List.of(new ListOffsetsRequest.Partition(id.index(), -1, timestamp)));
    cluster.sendRequest(
        cluster.pickLeader(id),
        new ListOffsetsRequest(-1, (byte) 0, List.of(topic), 0),
        response ->
            listener.accept(
                Optional.ofNullable(response)
                    .map(present -> present.topics().getFirst().partitions().getFirst())
                    .filter(result -> result.errorCode() == ErrorCode.NONE.code() && !isStopped)
                    .map(ListOffsetsResponse.Partition::offset)));
  }

  private void scheduleNext(Runnable action) {
    if (!isStopped) {
      scheduler.scheduleMs(scheduler.getRandom().nextInt(1, 60), action);
    }
  }

  private void requireThat(boolean condition, String problem) {
    if (!condition) {
      throw new SafetyViolation(
          "Tiered records: in %s-%d, %s".formatted(topicName, id.index(), problem));
    }
  }
}
