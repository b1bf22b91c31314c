package io.towline.storage.log;

/** What recovery found out about a log's directory. */
public enum LogOrigin {
  /** This broker wrote the log, or has since accepted it as its replica. */
  OWN,
  /**
   * No checkpoint described the directory, so it may be an operator's copy. Any of its records may
   * be committed, until a high watermark has reached their end.
   */
  ADOPTED,
  /**
   * Segments before the last, or the state of the deleted ones, were missing. Other replicas may
   * have them.
   */
  MISSING_SEGMENTS
}
