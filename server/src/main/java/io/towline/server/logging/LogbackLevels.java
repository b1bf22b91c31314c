package io.towline.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import io.towline.node.admin.LogLevels;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets {@code kafka-configs --entity-type broker-loggers} read and change log levels. */
public final class LogbackLevels implements LogLevels {
  private final LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();

  @Override
  public SortedMap<String, String> getLevels() {
    var levels = new TreeMap<String, String>();
    context
        .getLoggerList()
        .forEach(logger ->
            levels.put(
                logger.getName().equals(Logger.ROOT_LOGGER_NAME) ? ROOT : logger.getName(),
                logger.getEffectiveLevel().toString()));
    return levels;
  }

  @Override
  public void setLevel(String loggerName, @Nullable String level) {
    // Logback has no FATAL. It finds the root logger by a case-insensitive name.
    context
        .getLogger(loggerName)
        .setLevel(level == null ? null : Level.toLevel(level, Level.ERROR));
  }
}
