package io.towline.testkit.fault;

import io.towline.testkit.Node;
import io.towline.testkit.history.Event.LogRestart;
import io.towline.testkit.history.HistoryWriter;
import java.util.regex.Pattern;

/** Copies the restarts of replicas in a Towline broker's logs to the history. */
final class LogRestarts {
  private static final Pattern LOG_ENTRY =
      Pattern.compile(
          "Restarting (\\S+) at offset (\\d+) to match its leader; it held offsets \\d+ to (\\d+)");

  private LogRestarts() {}

  static void recordRestarts(Node broker, HistoryWriter history) {
    broker
        .readTowlineLogs()
        .flatMap(log -> LOG_ENTRY.matcher(log).results())
        .forEach(entry ->
            history.append(
                new LogRestart(
                    entry.group(1),
                    broker.getId(),
                    Long.parseLong(entry.group(3)),
                    Long.parseLong(entry.group(2)))));
  }
}
