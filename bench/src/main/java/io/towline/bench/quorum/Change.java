package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One requested metadata change, from its intended send time to its record in the committed log.
 */
final class Change {
  enum Kind {
    CREATE_TOPIC,
    CONFIG,
    ALTER_PARTITION,
    REASSIGNMENT
  }

  final Kind kind;

  /** The topic name, or the result of buildConfigKey. Empty for a partition change. */
  String key = "";

  @Nullable Partition partition;

  // The epochs on which a partition change is based.
  int leaderEpoch;
  int partitionEpoch;

  /** The requested ISR, or the target replicas of a reassignment. */
  int[] brokerIds = {};

  /** Whether the requested ISR adds a replica. */
  boolean isExpansion;

  /** The batch that only raised the partition epoch before this expansion was answered, or null. */
  @Nullable Batch epochBumpBatch;

  long intendedNanos;
  long responseNanos;
  int attemptCount;
  int logCount;
  boolean acknowledged;
  boolean rejected;

  /** The committed batch with this change's last record, or null. */
  @Nullable Batch batch;

  Consumer<Change> responseListener = _ -> {};
  Consumer<Change> logListener = _ -> {};

  Change(Kind kind, long intendedNanos) {
    this.kind = kind;
    this.intendedNanos = intendedNanos;
  }

  static String buildConfigKey(String topicName, String configName, String value) {
    return topicName + ":" + configName + "=" + value;
  }

  /** Returns the partition of an ISR change or a reassignment. */
  Partition getPartition() {
    return requireNonNull(partition);
  }

  /** Returns the batch of a change that is in the committed log. */
  Batch getBatch() {
    return requireNonNull(batch);
  }

  boolean isAnswered() {
    return acknowledged || rejected;
  }

  boolean isComplete() {
    return rejected || (acknowledged && batch != null);
  }

  @Override
  public String toString() {
    return kind + " " + (partition == null ? key : partition + " partitionEpoch=" + partitionEpoch);
  }
}
