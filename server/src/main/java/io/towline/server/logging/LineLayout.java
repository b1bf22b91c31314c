package io.towline.server.logging;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import java.time.Instant;
import java.util.HexFormat;
import java.util.stream.Collectors;

/**
 * One line per event. Control characters are escaped, so that a client's text cannot forge a line.
 */
final class LineLayout {
  private static final String OMISSION = " [...] ";

  private LineLayout() {}

  /** Keeps about {@code maxLength} characters of the message and of the stack trace each. */
  static String formatEvent(ILoggingEvent event, int maxLength) {
    String loggerName = event.getLoggerName();
    var text =
        new StringBuilder()
            .append(Instant.ofEpochMilli(event.getTimeStamp()))
            .append(' ')
            .append(event.getLevel())
            .append(' ')
            .append(loggerName, loggerName.lastIndexOf('.') + 1, loggerName.length())
            .append(": ")
            .append(
                abbreviate(
                    escapeControlCharacters(
                        abbreviate(String.valueOf(event.getFormattedMessage()), maxLength)),
                    maxLength))
            .append('\n');
    if (event.getThrowableProxy() != null) {
      String trace =
          abbreviate(ThrowableProxyUtil.asString(event.getThrowableProxy()), maxLength)
              .lines()
              .map(line -> "\t" + escapeControlCharacters(line) + "\n")
              .collect(Collectors.joining());
      text.append(abbreviate(trace, maxLength));
    }
    return text.toString();
  }

  /** Omits the middle, since a message often ends with its reason. */
  private static String abbreviate(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    int partLength = (maxLength - OMISSION.length()) / 2;
    return text.substring(0, partLength) + OMISSION + text.substring(text.length() - partLength);
  }

  private static String escapeControlCharacters(String text) {
    var escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character) && character != '\t') {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
