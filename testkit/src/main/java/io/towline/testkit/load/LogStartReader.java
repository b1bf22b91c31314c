package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.LogStart;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** Records how far retention has advanced the start of each expiring partition. */
final class LogStartReader implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Map<TopicPartition, OffsetSpec> QUERY =
      DataTopics.EXPIRING_PARTITIONS.stream()
          .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.earliest()));

  private final HistoryWriter history;
  private final Admin admin;

  LogStartReader(Target target, HistoryWriter history) {
    this.history = history;
    admin = target.createAdmin();
  }

  @Override
  public void runStep() throws InterruptedException {
    recordLogStarts();
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /** Records the start offsets, and returns whether every leader answered. */
  boolean recordLogStarts() throws InterruptedException {
    var offsets = AdminCalls.waitForResult(admin.listOffsets(QUERY).all(), history);
    offsets
        .orElse(Map.of())
        .forEach((partition, result) -> {
          if (result.offset() > 0) {
            history.append(
                new LogStart(partition.toString(), result.offset(), history.getTimeMicros()));
          }
        });
    return offsets.isPresent();
  }
}
