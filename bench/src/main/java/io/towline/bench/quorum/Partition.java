package io.towline.bench.quorum;

import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The committed state of one partition. Confined to the control loop. */
final class Partition {
  final String topicName;
  final Uuid topicId;
  final int index;
  int[] replicas = {};
  int[] isr = {};
  int leaderId;
  int leaderEpoch;
  int partitionEpoch;
  boolean reassigning;

  /** The partition epoch of the latest refused ISR expansion, or -1. */
  int refusedExpansionEpoch = -1;

  /** The only incomplete change of this partition, or null. */
  @Nullable Change pendingChange;

  Partition(String topicName, Uuid topicId, int index) {
    this.topicName = topicName;
    this.topicId = topicId;
    this.index = index;
  }

  static boolean containsBroker(int[] brokerIds, int brokerId) {
    for (int id : brokerIds) {
      if (id == brokerId) {
        return true;
      }
    }
    return false;
  }

  /** Returns a change that is based on the current epochs, and makes it the pending change. */
  Change beginChange(Change.Kind kind, int[] brokerIds, long intendedNanos) {
    pendingChange = new Change(kind, intendedNanos);
    pendingChange.partition = this;
    pendingChange.leaderEpoch = leaderEpoch;
    pendingChange.partitionEpoch = partitionEpoch;
    pendingChange.brokerIds = brokerIds;
    pendingChange.isExpansion = kind == Change.Kind.ALTER_PARTITION && !isSubsetOfIsr(brokerIds);
    return pendingChange;
  }

  /** Returns whether the current state is the result of {@code change}. */
  boolean reflectsChange(Change change) {
    if (change.kind == Change.Kind.REASSIGNMENT) {
      for (int id : change.brokerIds) {
        if (!containsBroker(replicas, id)) {
          return false;
        }
      }
      return true;
    }
    // Completing a reassignment drops the removed replicas from the requested ISR.
    int expectedSize = 0;
    for (int id : change.brokerIds) {
      if (containsBroker(replicas, id)) {
        expectedSize++;
        if (!containsBroker(isr, id)) {
          return false;
        }
      }
    }
    return partitionEpoch == change.partitionEpoch + 1 && isr.length == expectedSize;
  }

  private boolean isSubsetOfIsr(int[] brokerIds) {
    for (int id : brokerIds) {
      if (!containsBroker(isr, id)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String toString() {
    return topicName + "-" + index;
  }
}
