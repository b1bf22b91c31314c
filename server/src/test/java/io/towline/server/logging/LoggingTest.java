package io.towline.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import org.junit.jupiter.api.Test;

class LoggingTest {
  @Test
  void keepsClientTextOnOneLine() {
    assertThat(new LineLayout().doLayout(createEvent("Denied a\nINFO forged\u001b[0m", 0)))
        .isEqualTo("1970-01-01T00:00:00Z INFO Test: Denied a\\x0aINFO forged\\x1b[0m\n");
  }

  @Test
  void limitsEachStatementSeparatelyUntilTheNextWindow() {
    var filter = new RateLimitFilter();
    for (int index = 0; index < RateLimitFilter.MAX_LINES_PER_WINDOW; index++) {
      assertThat(filter.decide(createEvent("frequent", 1))).isEqualTo(FilterReply.NEUTRAL);
    }
    assertThat(filter.decide(createEvent("frequent", 2))).isEqualTo(FilterReply.DENY);
    assertThat(filter.decide(createEvent("rare", 2))).isEqualTo(FilterReply.NEUTRAL);
    assertThat(filter.decide(createEvent("frequent", RateLimitFilter.WINDOW_MS)))
        .isEqualTo(FilterReply.NEUTRAL);
  }

  private static LoggingEvent createEvent(String message, long timestampMs) {
    var event = new LoggingEvent();
    event.setLoggerName("io.towline.Test");
    event.setLevel(Level.INFO);
    event.setMessage(message);
    event.setTimeStamp(timestampMs);
    return event;
  }
}
