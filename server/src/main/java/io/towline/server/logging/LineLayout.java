package io.towline.server.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.Instant;
import java.util.regex.Pattern;

/**
 * One line per event. Control characters are escaped, so that a client's text cannot forge a line.
 */
final class LineLayout extends LayoutBase<ILoggingEvent> {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\t]]");

  @Override
  public String doLayout(ILoggingEvent event) {
    String loggerName = event.getLoggerName();
    var text =
        new StringBuilder()
            .append(Instant.ofEpochMilli(event.getTimeStamp()))
            .append(' ')
            .append(event.getLevel())
            .append(' ')
            .append(loggerName, loggerName.lastIndexOf('.') + 1, loggerName.length())
            .append(": ")
            .append(escapeControlCharacters(event.getFormattedMessage()))
            .append('\n');
    if (event.getThrowableProxy() != null) {
      ThrowableProxyUtil.asString(event.getThrowableProxy())
          .lines()
          .forEach(line -> text.append('\t').append(escapeControlCharacters(line)).append('\n'));
    }
    return text.toString();
  }

  private static String escapeControlCharacters(String text) {
    return CONTROL_CHARACTER
        .matcher(String.valueOf(text))
        .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
  }
}
