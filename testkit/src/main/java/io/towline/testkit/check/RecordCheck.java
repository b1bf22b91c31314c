package io.towline.testkit.check;

import io.towline.testkit.history.Event;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks one partition: producers and all readers agree on one log, which holds every acknowledged
 * record once and in its producer's order. Compaction may remove only a superseded record.
 */
final class RecordCheck {
  private record RecordId(int producerId, long sequence, String key) {}

  private final Report report;
  private final String partition;
  private final boolean isCompacted;
  private final NavigableMap<Long, RecordId> recordsByOffset = new TreeMap<>();
  private final Map<RecordId, Long> offsetsByRecord = new HashMap<>();
  private final Set<RecordId> finalRecords = new HashSet<>();
  private final Map<String, Long> lastFinalOffsetsByKey = new HashMap<>();

  private RecordCheck(Report report, String partition) {
    this.report = report;
    this.partition = partition;
    isCompacted = partition.startsWith(Consumed.COMPACTED_PREFIX);
  }

  static void checkHistory(History history, Report report) {
    var produced = history.groupEvents(Produced.class, Produced::partition);
    var consumed = history.groupEvents(Consumed.class, Consumed::partition);
    Stream.concat(produced.keySet().stream(), consumed.keySet().stream())
        .distinct()
        .forEach(partition ->
            new RecordCheck(report, partition)
                .checkPartition(
                    produced.getOrDefault(partition, List.of()),
                    consumed.getOrDefault(partition, List.of())));
    report.addRequiredCount(
        "acknowledged records",
        history.selectEvents(Produced.class).stream().filter(Produced::acknowledged).count());
  }

  private void checkPartition(List<Produced> produced, List<Consumed> consumed) {
    var sent = new HashSet<RecordId>();
    var confirmed = new HashSet<RecordId>();
    for (Produced record : produced) {
      var id = new RecordId(record.producerId(), record.sequence(), record.key());
      sent.add(id);
      if (record.acknowledged()) {
        confirmed.add(id);
      }
      if (record.offset() >= 0) {
        addLocation(id, record.offset(), record);
      }
    }
    for (Consumed record : consumed) {
      var id = new RecordId(record.producerId(), record.sequence(), record.key());
      if (!sent.contains(id)) {
        report.addViolation("only sent records are read", record);
      }
      // A consumer gets only committed records, so a read confirms as an acknowledgement does.
      confirmed.add(id);
      addLocation(id, record.offset(), record);
      if (record.reader().equals(Consumed.FINAL_READER)) {
        finalRecords.add(id);
        lastFinalOffsetsByKey.merge(record.key(), record.offset(), Math::max);
      }
    }
    confirmed.stream().filter(id -> !finalRecords.contains(id)).forEach(this::checkAbsentRecord);
    checkProducerOrder();
    consumed.stream().collect(Collectors.groupingBy(Consumed::reader)).forEach(this::checkReader);
  }

  private void addLocation(RecordId id, long offset, Event evidence) {
    RecordId otherRecord = recordsByOffset.putIfAbsent(offset, id);
    if (otherRecord != null && !otherRecord.equals(id)) {
      report.addViolation("one record per offset", evidence, otherRecord);
    }
    Long otherOffset = offsetsByRecord.putIfAbsent(id, offset);
    if (otherOffset != null && otherOffset != offset) {
      report.addViolation("one offset per record", evidence, "also at offset " + otherOffset);
    }
  }

  private void checkAbsentRecord(RecordId id) {
    long offset = offsetsByRecord.getOrDefault(id, -1L);
    if (isCompacted && lastFinalOffsetsByKey.getOrDefault(id.key(), -1L) > offset) {
      report.addCount("records removed by compaction", 1);
    } else {
      report.addViolation("acknowledged record survives", partition + "@" + offset + " " + id);
    }
  }

  private void checkProducerOrder() {
    var lastSequences = new HashMap<Integer, Long>();
    recordsByOffset.forEach((offset, id) -> {
      Long lastSequence = lastSequences.put(id.producerId(), id.sequence());
      if (lastSequence != null && lastSequence > id.sequence()) {
        report.addViolation(
            "producer order", partition + "@" + offset + " " + id, "after " + lastSequence);
      }
    });
  }

  private void checkReader(String reader, List<Consumed> records) {
    // A group repeats records after a rebalance, but must skip none.
    boolean isGroup = reader.startsWith(Consumed.GROUP_PREFIX);
    long nextOffset = 0;
    for (Consumed record : records) {
      if ((record.offset() > nextOffset && !isCompacted)
          || (record.offset() < nextOffset && !isGroup)) {
        report.addViolation("reader order", record, "expected offset " + nextOffset);
      }
      nextOffset = Math.max(nextOffset, record.offset() + 1);
    }
    report.addCount("records read by " + reader, records.size());
  }
}
