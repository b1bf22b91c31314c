package io.towline.testkit.history;

import java.time.Duration;
import java.util.Locale;

/** The topics that hold records, by what the brokers may remove from them. */
public enum DataTopic {
  /** Keeps every record. */
  PLAIN,
  /** Drops superseded records, and tombstones after {@link #TOMBSTONE_RETENTION}. */
  COMPACTED,
  /** Is compacted, and also drops the segments that are older than {@link #RETENTION}. */
  EXPIRING,
  /** Drops only the segments that are older than {@link #RETENTION}. */
  RETENTION_ONLY;

  public static final Duration RETENTION = Duration.ofSeconds(30);

  /** A consumer that lags by more can miss a tombstone. */
  public static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(60);

  /** Returns the topic of a partition that is named {@code TOPIC-INDEX}. */
  public static DataTopic forPartition(String partition) {
    return valueOf(partition.substring(0, partition.indexOf('-')).toUpperCase(Locale.ROOT));
  }

  public boolean isCompacted() {
    return this == COMPACTED || this == EXPIRING;
  }

  public boolean hasRetention() {
    return this == EXPIRING || this == RETENTION_ONLY;
  }

  public String getTopicName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
