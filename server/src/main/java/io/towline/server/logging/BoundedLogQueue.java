package io.towline.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.util.Map;

/**
 * Queues the text of each event for a background writer, so that a full pipe or a stalled disk
 * blocks no caller. A text can quote a client, so its length is bounded as well as their number.
 */
final class BoundedLogQueue extends AsyncAppender {
  private static final int QUEUE_SIZE = 8192;
  private static final int MAX_LENGTH = 16_384;

  /** From this many queued events, further ones have at most {@link #MAX_BACKLOG_LENGTH}. */
  private static final int BACKLOG_SIZE = 128;

  private static final int MAX_BACKLOG_LENGTH = 512;

  BoundedLogQueue() {
    setQueueSize(QUEUE_SIZE);
    setNeverBlock(true);
  }

  /** The queued event has the finished lines as its message, and no arguments or exception. */
  @Override
  protected void append(ILoggingEvent event) {
    var finished = new LoggingEvent();
    finished.setLevel(event.getLevel());
    finished.setMDCPropertyMap(Map.of());
    finished.setMessage(
        LineLayout.formatEvent(
            event, getNumberOfElementsInQueue() < BACKLOG_SIZE ? MAX_LENGTH : MAX_BACKLOG_LENGTH));
    super.append(finished);
  }
}
