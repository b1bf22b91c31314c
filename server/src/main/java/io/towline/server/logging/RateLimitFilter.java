package io.towline.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * Limits each log statement to a number of lines per window, and reports how many it dropped. Debug
 * output is not limited.
 */
final class RateLimitFilter extends Filter<ILoggingEvent> {
  /** Enough for one line per broker when a whole cluster changes state. */
  static final int MAX_LINES_PER_WINDOW = 1000;

  static final long WINDOW_MS = 10_000;
  private static final int MAX_STATEMENTS = 1024;

  @GuardedBy("this")
  private final Map<String, Integer> lineCounts = new HashMap<>();

  @GuardedBy("this")
  private long windowStartMs;

  @Override
  public synchronized FilterReply decide(ILoggingEvent event) {
    if (!event.getLevel().isGreaterOrEqual(Level.INFO)) {
      return FilterReply.NEUTRAL;
    }
    if (Math.abs(event.getTimeStamp() - windowStartMs) >= WINDOW_MS) {
      windowStartMs = event.getTimeStamp();
      startWindow();
    }
    // Statements that build their text without placeholders share their logger's count once the map
    // is full.
    String statement =
        lineCounts.size() < MAX_STATEMENTS || lineCounts.containsKey(event.getMessage())
            ? event.getMessage()
            : event.getLoggerName();
    return lineCounts.merge(statement, 1, Integer::sum) <= MAX_LINES_PER_WINDOW
        ? FilterReply.NEUTRAL
        : FilterReply.DENY;
  }

  @GuardedBy("this")
  private void startWindow() {
    var previousCounts = new HashMap<>(lineCounts);
    lineCounts.clear();
    previousCounts.forEach((statement, lineCount) -> {
      if (lineCount > MAX_LINES_PER_WINDOW) {
        LoggerFactory.getLogger(RateLimitFilter.class)
            .warn("Dropped {} lines of the form: {}", lineCount - MAX_LINES_PER_WINDOW, statement);
      }
    });
  }
}
