package io.towline.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.AppenderBase;
import ch.qos.logback.core.spi.FilterReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class LoggingTest {
  @Test
  void keepsClientTextOnOneLine() {
    assertThat(LineLayout.formatEvent(createEvent("Denied a\nINFO forged\u001b[0m", 0), 100))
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

  @Test
  void boundsTheTextThatWaitsForAStalledWriter() {
    var resumption = new CompletableFuture<Void>();
    var texts = new ConcurrentLinkedQueue<String>();
    var writer =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            resumption.join();
            texts.add(event.getFormattedMessage());
          }
        };
    writer.start();
    var queue = new BoundedLogQueue();
    queue.setContext(new LoggerContext());
    queue.setMaxFlushTime(0);
    queue.addAppender(writer);
    queue.start();
    String message = "User '" + "\1".repeat(500_000) + "' is unknown";

    for (int index = 0; index < 1000; index++) {
      queue.doAppend(createEvent(message, 0));
    }
    resumption.complete(null);
    queue.stop();

    assertThat(texts.stream().mapToLong(String::length).sum()).isLessThan(4 << 20);
    assertThat(texts).hasSize(1000).allMatch(text -> text.endsWith("' is unknown\n"));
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
