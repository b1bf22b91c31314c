package io.towline.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import io.towline.node.admin.LogLevels;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads and changes Logback's levels for the config APIs. */
public final class LogbackLevels implements LogLevels {
  private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();

  @Override
  public SortedMap<String, String> getLevels() {
    SortedMap<String, String> levels = new TreeMap<>();
    for (Logger logger : context.getLoggerList()) {
      levels.put(
          logger.getName().equals(Logger.ROOT_LOGGER_NAME) ? ROOT : logger.getName(),
          logger.getEffectiveLevel().toString());
    }
    return levels;
  }

  @Override
  public void setLevel(String loggerName, @Nullable String level) {
    // Logback has no FATAL level.
    context
        .getLogger(loggerName)
        .setLevel(level == null ? null : Level.toLevel(level, Level.ERROR));
  }
}
