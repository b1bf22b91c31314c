package io.towline.testkit.check;

import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.LogStart;
import io.towline.testkit.history.Event.Produced;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Decides which records compaction and retention may have removed from one partition. */
final class CleanupCheck {
  /** The end time of a history whose final reads are absent or partial. */
  static final long NO_COMPLETION = Long.MAX_VALUE;

  /** Retention compares a producer's wall clock with a broker's. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofSeconds(1);

  private final DataTopic topic;
  private final List<Produced> produced;
  private final Map<RecordId, Long> offsetsByRecord;
  private final NavigableMap<Long, LogStart> logStartsByOffset = new TreeMap<>();
  private final Map<String, Consumed> lastFinalRecordsByKey = new HashMap<>();
  private final Map<String, Long> lastOffsetsByKey = new HashMap<>();
  private final Map<String, List<RecordId>> expirableTombstonesByKey = new HashMap<>();
  private final Map<RecordId, Long> maxOffsetsByTombstone = new HashMap<>();

  /**
   * Indexes the partition's events.
   *
   * @param offsetsByRecord the offsets that an acknowledgement or a read has shown
   * @param endMicros when the final reads ended, or {@link #NO_COMPLETION}
   */
  CleanupCheck(PartitionHistory partition, Map<RecordId, Long> offsetsByRecord, long endMicros) {
    this.offsetsByRecord = offsetsByRecord;
    topic = partition.getTopic();
    produced = partition.produced();
    partition.logStarts().forEach(start -> logStartsByOffset.putIfAbsent(start.offset(), start));
    partition.listFinalRecords().forEach(record -> lastFinalRecordsByKey.put(record.key(), record));
    lastFinalRecordsByKey.forEach((key, record) -> lastOffsetsByKey.put(key, record.offset()));
    if (endMicros == NO_COMPLETION) {
      // No final read shows which records supersede those that an earlier reader has skipped.
      offsetsByRecord.forEach((id, offset) -> lastOffsetsByKey.merge(id.key(), offset, Math::max));
    }
    for (Produced record : produced) {
      if (record.isTombstone() && isOlderThan(record, DataTopic.TOMBSTONE_RETENTION, endMicros)) {
        expirableTombstonesByKey
            .computeIfAbsent(record.key(), _ -> new ArrayList<>())
            .add(new RecordId(record));
      }
    }
  }

  /** Returns whether {@code record} can have reached {@code age} by {@code timeMicros}. */
  static boolean isOlderThan(Produced record, Duration age, long timeMicros) {
    return timeMicros - record.startMicros()
        >= TimeUnit.MICROSECONDS.convert(age.minus(MAX_CLOCK_SKEW));
  }

  /** Returns what may have removed the record of {@code key} at {@code offset}, -1 if unknown. */
  Optional<String> findRemovalCause(String key, long offset) {
    if (topic == DataTopic.PLAIN) {
      return Optional.empty();
    }
    if (isBelowLogStart(offset)) {
      return Optional.of("retention");
    }
    if (!topic.isCompacted()) {
      return Optional.empty();
    }
    if (lastOffsetsByKey.getOrDefault(key, -1L) > offset) {
      return Optional.of("compaction");
    }
    return expirableTombstonesByKey.getOrDefault(key, List.of()).stream()
        .filter(tombstone ->
            maxOffsetsByTombstone.computeIfAbsent(tombstone, this::findMaxOffset) >= offset)
        .findAny()
        .map(_ -> "an expired tombstone");
  }

  /** A tombstone without a known offset precedes its producer's later records. */
  private long findMaxOffset(RecordId tombstone) {
    Long offset = offsetsByRecord.get(tombstone);
    return offset != null
        ? offset
        : offsetsByRecord.entrySet().stream()
            .filter(entry ->
                entry.getKey().producerId() == tombstone.producerId()
                    && entry.getKey().sequence() > tombstone.sequence())
            .mapToLong(entry -> entry.getValue() - 1)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Checks that no record was deleted early, and that no deleted value has returned. */
  void checkRemovals(Report report) {
    for (Produced record : produced) {
      Long offset = offsetsByRecord.get(new RecordId(record));
      if (offset == null) {
        continue;
      }
      Map.Entry<Long, LogStart> deletion = logStartsByOffset.higherEntry(offset);
      if (deletion != null
          && !isOlderThan(record, DataTopic.RETENTION, deletion.getValue().timeMicros())
          && !isSuperseded(record, offset, deletion.getValue().timeMicros())) {
        report.addViolation("retention removes only expired records", record, deletion.getValue());
      }
      Consumed last = lastFinalRecordsByKey.get(record.key());
      if (record.isTombstone()
          && !isBelowLogStart(offset)
          && last != null
          && !last.isTombstone()
          && last.offset() < offset) {
        report.addViolation("deleted key stays deleted", record, last);
      }
    }
  }

  /** Compaction can remove a recent record first, and leave a segment of only expired ones. */
  private boolean isSuperseded(Produced record, long offset, long timeMicros) {
    return topic.isCompacted()
        && produced.stream()
            .filter(other -> other.key().equals(record.key()) && other.startMicros() < timeMicros)
            .anyMatch(other -> offsetsByRecord.getOrDefault(new RecordId(other), -1L) > offset);
  }

  private boolean isBelowLogStart(long offset) {
    return logStartsByOffset.higherKey(offset) != null;
  }
}
