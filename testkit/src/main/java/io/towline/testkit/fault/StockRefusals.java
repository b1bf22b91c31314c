package io.towline.testkit.fault;

import io.towline.testkit.Node;
import io.towline.testkit.history.Event.StockRefusal;
import io.towline.testkit.history.HistoryWriter;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/** Copies the sequence errors in a stock broker's logs to the history. A producer hides them. */
final class StockRefusals {
  private static final Pattern LOG_ENTRY =
      Pattern.compile(
          "^\\[([-\\d :,]+)] ERROR .*\\R.*Out of order sequence number for producer (\\d+)"
              + " at offset (\\d+) in partition (\\S+):",
          Pattern.MULTILINE);
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss,SSS");

  private StockRefusals() {}

  static void recordRefusals(Node broker, HistoryWriter history) {
    LocalDateTime origin =
        LocalDateTime.now(ZoneId.systemDefault()).minus(history.getTimeMicros(), ChronoUnit.MICROS);
    broker
        .readStockLogs()
        .flatMap(log -> LOG_ENTRY.matcher(log).results())
        .forEach(entry ->
            history.append(
                new StockRefusal(
                    entry.group(4),
                    Long.parseLong(entry.group(2)),
                    Long.parseLong(entry.group(3)),
                    ChronoUnit.MICROS.between(
                        origin, LocalDateTime.parse(entry.group(1), TIME_FORMAT)))));
  }
}
