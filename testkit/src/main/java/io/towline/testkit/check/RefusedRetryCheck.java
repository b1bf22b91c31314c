package io.towline.testkit.check;

import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.EndOffset;
import io.towline.testkit.history.Event.LogRestart;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.Event.RefusedRetry;
import io.towline.testkit.history.History;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that a leader refuses a retry as undecidable only if stock stored and deleted its record
 * before any Towline replica copied it. See
 * journal/bugs/migration/M-033-retry-after-copy-from-stock.md.
 */
final class RefusedRetryCheck {
  static final String COUNT_NAME = "refused retries of records that only stock had stored (M-33)";

  private final RecordOrigins origins;
  private final Set<Integer> stockBrokerIds;
  private final Map<String, List<Consumed>> consumedByPartition;
  private final Map<String, List<EndOffset>> endOffsetsByPartition;
  private final Map<String, List<LogRestart>> restartsByPartition;

  private RefusedRetryCheck(History history, RecordOrigins origins) {
    this.origins = origins;
    stockBrokerIds = history.getSetup().stockBrokerIds();
    consumedByPartition = history.groupEvents(Consumed.class, Consumed::partition);
    endOffsetsByPartition = history.groupEvents(EndOffset.class, EndOffset::partition);
    restartsByPartition = history.groupEvents(LogRestart.class, LogRestart::partition);
  }

  static void checkHistory(History history, RecordOrigins origins, Report report) {
    var check = new RefusedRetryCheck(history, origins);
    for (RefusedRetry retry : history.selectEvents(RefusedRetry.class)) {
      if (check.isStoredOnlyByStock(retry)) {
        report.addCount(COUNT_NAME, 1);
      } else {
        report.addViolation("no fatal error", retry);
      }
    }
  }

  private boolean isStoredOnlyByStock(RefusedRetry retry) {
    Produced record = retry.record();
    var id = new RecordId(record);
    List<Consumed> reads =
        consumedByPartition.getOrDefault(record.partition(), List.of()).stream()
            .filter(read -> new RecordId(read).equals(id))
            .toList();
    return !reads.isEmpty() && reads.stream().allMatch(read -> isStoredOnlyByStock(retry, read));
  }

  private boolean isStoredOnlyByStock(RefusedRetry retry, Consumed read) {
    // A former Towline leader that had the record must have sent its state to its followers.
    Stream<Integer> leaderIds =
        endOffsetsByPartition.getOrDefault(read.partition(), List.of()).stream()
            .filter(reply ->
                reply.leaderEpoch() >= read.leaderEpoch()
                    && reply.startMicros() < retry.record().endMicros())
            .map(EndOffset::brokerId);
    Set<Integer> towlineIds =
        Stream.concat(retry.replicaIds().stream(), leaderIds)
            .filter(brokerId -> !stockBrokerIds.contains(brokerId))
            .collect(Collectors.toSet());
    return origins.isAppendedByStock(read.partition(), read.offset())
        && !towlineIds.isEmpty()
        && towlineIds.stream().allMatch(brokerId -> hasSkippedRecord(brokerId, read));
  }

  private boolean hasSkippedRecord(int brokerId, Consumed read) {
    return restartsByPartition.getOrDefault(read.partition(), List.of()).stream()
        .anyMatch(restart ->
            restart.brokerId() == brokerId
                && restart.previousEndOffset() <= read.offset()
                && read.offset() < restart.startOffset());
  }
}
