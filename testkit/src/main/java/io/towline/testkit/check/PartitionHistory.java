package io.towline.testkit.check;

import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.LogStart;
import io.towline.testkit.history.Event.Produced;
import io.towline.testkit.history.History;
import java.util.List;
import java.util.stream.Stream;

/** The events of one partition, each list in the order of the history. */
record PartitionHistory(
    String name, List<Produced> produced, List<Consumed> consumed, List<LogStart> logStarts) {
  static List<PartitionHistory> splitHistory(History history) {
    var produced = history.groupEvents(Produced.class, Produced::partition);
    var consumed = history.groupEvents(Consumed.class, Consumed::partition);
    var logStarts = history.groupEvents(LogStart.class, LogStart::partition);
    return Stream.concat(produced.keySet().stream(), consumed.keySet().stream())
        .distinct()
        .map(name ->
            new PartitionHistory(
                name,
                produced.getOrDefault(name, List.of()),
                consumed.getOrDefault(name, List.of()),
                logStarts.getOrDefault(name, List.of())))
        .toList();
  }

  DataTopic getTopic() {
    return DataTopic.forPartition(name);
  }

  List<Consumed> listFinalRecords() {
    return consumed.stream()
        .filter(record -> record.reader().equals(Consumed.FINAL_READER))
        .toList();
  }
}
