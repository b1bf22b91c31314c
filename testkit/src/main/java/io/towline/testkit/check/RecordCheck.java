package io.towline.testkit.check;

import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.Completion;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.SequenceFailure;
import io.towline.testkit.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks one partition: producers and all readers agree on one log, which holds every acknowledged
 * record once and in its producer's order, unless {@link CleanupCheck} allows its removal.
 */
final class RecordCheck {
  private final Report report;
  private final PartitionHistory partition;
  private final NavigableMap<Long, RecordId> recordsByOffset = new TreeMap<>();
  private final Map<RecordId, Long> offsetsByRecord = new HashMap<>();
  private final Map<RecordId, Long> firstOffsetsByRecord = new HashMap<>();
  private final Map<RecordId, Produced> sentRecords = new HashMap<>();
  private final Set<RecordId> confirmedRecords = new HashSet<>();

  /** A stock broker forgets a batch after five later ones, or when retention deletes it. */
  private final RecordOrigins origins;

  private RecordCheck(Report report, PartitionHistory partition, RecordOrigins origins) {
    this.origins = origins;
    this.report = report;
    this.partition = partition;
  }

  static void checkHistory(History history, RecordOrigins origins, Report report) {
    long endMicros =
        history.selectEvents(Completion.class).stream()
            .mapToLong(Completion::timeMicros)
            .findAny()
            .orElse(CleanupCheck.NO_COMPLETION);
    var failuresByPartition =
        history.groupEvents(SequenceFailure.class, failure -> failure.record().partition());
    PartitionHistory.splitHistory(history)
        .forEach(partition -> {
          var check = new RecordCheck(report, partition, origins);
          check.checkPartition(endMicros);
          failuresByPartition
              .getOrDefault(partition.name(), List.of())
              .forEach(check::reportFailure);
        });
    report.addRequiredCount(
        "acknowledged records",
        history.selectEvents(Produced.class).stream().filter(Produced::acknowledged).count());
  }

  private void checkPartition(long endMicros) {
    locateRecords();
    checkDuplicates();
    checkProducerOrder();
    var cleanup = new CleanupCheck(partition, offsetsByRecord, endMicros);
    cleanup.checkRemovals(report);
    Set<RecordId> finalRecords =
        partition.listFinalRecords().stream().map(RecordId::new).collect(Collectors.toSet());
    // Final reads that did not complete violate another rule, and prove only the losses they
    // passed.
    long finalEndOffset =
        endMicros == CleanupCheck.NO_COMPLETION
            ? partition.listFinalRecords().stream().mapToLong(Consumed::offset).max().orElse(-1)
            : Long.MAX_VALUE;
    confirmedRecords.stream()
        .filter(id ->
            !finalRecords.contains(id) && offsetsByRecord.getOrDefault(id, -1L) < finalEndOffset)
        .forEach(id -> checkAbsentRecord(id, cleanup));
    partition.consumed().stream()
        .collect(Collectors.groupingBy(Consumed::reader))
        .forEach((reader, records) -> checkReader(reader, records, cleanup));
  }

  private void locateRecords() {
    var deferredRecords = new ArrayList<Produced>();
    for (Produced record : partition.produced()) {
      var id = new RecordId(record);
      sentRecords.put(id, record);
      if (record.acknowledged()) {
        confirmedRecords.add(id);
      }

      if (record.offset() >= 0 && origins.isConfirmedByStockAfterRetention(record)) {
        deferredRecords.add(record);
      } else if (record.offset() >= 0) {
        addLocation(id, record.offset(), record);
      }
    }
    for (Consumed record : partition.consumed()) {
      var id = new RecordId(record);
      if (!sentRecords.containsKey(id)) {
        report.addViolation("only sent records are read", record);
      }
      // A consumer gets only committed records, so a read confirms as an acknowledgement does.
      confirmedRecords.add(id);
      addLocation(id, record.offset(), record);
    }
    deferredRecords.forEach(this::locateLateRetry);
  }

  /**
   * A stock leader's follower keeps the producer state of a diverged record that retention has
   * passed, and later confirms its retry with that offset. That is only counted if the record was
   * read at a later offset. See journal/bugs/replication/R-014-deleted-divergence.md.
   */
  private void locateLateRetry(Produced record) {
    var id = new RecordId(record);
    if (!recordsByOffset.getOrDefault(record.offset(), id).equals(id)
        && offsetsByRecord.getOrDefault(id, -1L) > record.offset()) {
      report.addWrongAnswer(
          StockBug.DELETED_DIVERGENCE, /* isFromStock= */ true, "one record per offset", record);
    } else {
      addLocation(id, record.offset(), record);
    }
  }

  private void addLocation(RecordId id, long offset, Event evidence) {
    RecordId otherRecord = recordsByOffset.putIfAbsent(offset, id);
    if (otherRecord != null && !otherRecord.equals(id)) {
      report.addViolation("one record per offset", evidence, otherRecord);
    }
    offsetsByRecord.merge(id, offset, Math::max);
    firstOffsetsByRecord.merge(id, offset, Math::min);
  }

  /** A producer that a stock leader has made resend its records continues on the next leader. */
  private void checkDuplicates() {
    var resentSequencesByProducer = new HashMap<Integer, Long>();
    recordsByOffset.forEach((offset, id) -> {
      Long resentSequence = resentSequencesByProducer.remove(id.producerId());
      long firstOffset = firstOffsetsByRecord.getOrDefault(id, offset);
      if (firstOffset < offset) {
        boolean isCausedByStock =
            isCausedByStock(id, offset)
                || (resentSequence != null && resentSequence < id.sequence());
        if (isCausedByStock) {
          resentSequencesByProducer.put(id.producerId(), id.sequence());
        }
        report.addWrongAnswer(
            StockBug.FORGOTTEN_BATCH,
            isCausedByStock,
            "one offset per record",
            formatLocation(id, offset),
            "also at offset " + firstOffset);
      }
    });
  }

  private boolean isCausedByStock(RecordId id, long offset) {
    Produced record = sentRecords.get(id);
    long firstOffset = firstOffsetsByRecord.getOrDefault(id, offset);
    return origins.isAppendedByStock(partition.name(), offset)
        || (record != null
            && firstOffset < offset
            && origins.isResentBecauseOfStock(record, firstOffset));
  }

  private void reportFailure(SequenceFailure failure) {
    report.addWrongAnswer(
        StockBug.REORDERED_BATCH,
        findRecordReorderedByStock(new RecordId(failure.record())).isPresent(),
        "no fatal error",
        failure);
  }

  /**
   * Returns the producer's first stored record with the sequence of {@code id} or above, if stock
   * appended it and it was acknowledged while {@code id} was unanswered. Every leader must then
   * refuse {@code id} until its producer has a new epoch.
   */
  private Optional<Produced> findRecordReorderedByStock(RecordId id) {
    Produced record = sentRecords.get(id);
    return recordsByOffset.entrySet().stream()
        .filter(entry ->
            entry.getValue().producerId() == id.producerId()
                && entry.getValue().sequence() >= id.sequence())
        .findFirst()
        .filter(entry -> origins.isAppendedByStock(partition.name(), entry.getKey()))
        .map(entry -> sentRecords.get(entry.getValue()))
        .filter(first ->
            record != null && first.acknowledged() && first.endMicros() < record.endMicros());
  }

  private void checkAbsentRecord(RecordId id, CleanupCheck cleanup) {
    long offset = offsetsByRecord.getOrDefault(id, -1L);
    cleanup
        .findRemovalCause(id.key(), offset)
        .ifPresentOrElse(
            cause -> {
              report.addCount("records removed by " + cause, 1);
              if (cause.equals("retention") && partition.getTopic().isCompacted()) {
                report.addCount("records of a compacted topic removed by retention", 1);
              }
            },
            () -> report.addViolation("acknowledged record survives", formatLocation(id, offset)));
  }

  private void checkProducerOrder() {
    var lastSequences = new HashMap<Integer, Long>();
    recordsByOffset.forEach((offset, id) -> {
      Long lastSequence = lastSequences.put(id.producerId(), id.sequence());
      if (lastSequence != null && lastSequence > id.sequence()) {
        boolean isReordered =
            findRecordReorderedByStock(id)
                .filter(first -> !hasSequenceBetween(id, first.sequence(), offset))
                .isPresent();
        report.addWrongAnswer(
            isReordered ? StockBug.REORDERED_BATCH : StockBug.FORGOTTEN_BATCH,
            isReordered || isCausedByStock(id, offset),
            "producer order",
            formatLocation(id, offset),
            "after " + lastSequence);
      }
    });
  }

  /**
   * Returns whether a record before {@code endOffset} lies between {@code id} and {@code
   * endSequence}.
   */
  private boolean hasSequenceBetween(RecordId id, long endSequence, long endOffset) {
    return recordsByOffset.headMap(endOffset).values().stream()
        .anyMatch(other ->
            other.producerId() == id.producerId()
                && other.sequence() > id.sequence()
                && other.sequence() < endSequence);
  }

  private void checkReader(String reader, List<Consumed> records, CleanupCheck cleanup) {
    // A group repeats records after a rebalance, but must skip none.
    boolean isGroup = reader.startsWith(Consumed.GROUP_PREFIX);
    long nextOffset = 0;
    for (Consumed record : records) {
      if ((record.offset() > nextOffset && !isRemovable(nextOffset, record.offset(), cleanup))
          || (record.offset() < nextOffset && !isGroup)) {
        report.addViolation("reader order", record, "expected offset " + nextOffset);
      }
      nextOffset = Math.max(nextOffset, record.offset() + 1);
    }
    report.addCount("records read by " + reader, records.size());
  }

  private boolean isRemovable(long startOffset, long endOffset, CleanupCheck cleanup) {
    return partition.getTopic() != DataTopic.PLAIN
        && recordsByOffset.subMap(startOffset, endOffset).entrySet().stream()
            .allMatch(entry ->
                cleanup.findRemovalCause(entry.getValue().key(), entry.getKey()).isPresent());
  }

  private String formatLocation(RecordId id, long offset) {
    return partition.name() + "@" + offset + " " + id;
  }
}
