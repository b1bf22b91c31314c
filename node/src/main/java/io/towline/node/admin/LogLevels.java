package io.towline.node.admin;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The levels of this process's loggers. Thread-safe. */
public interface LogLevels {
  /** The name of the logger that all others inherit from. */
  String ROOT = "root";

  /** Returns the effective level of each logger, by name. */
  SortedMap<String, String> getLevels();

  /** Sets a level from TRACE to FATAL, or makes the logger inherit one if {@code level} is null. */
  void setLevel(String loggerName, @Nullable String level);
}
