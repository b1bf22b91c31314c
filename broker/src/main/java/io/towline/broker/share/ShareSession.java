package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The partitions that one member fetches from this broker. Its locks end with it. */
final class ShareSession {
  final String groupId;
  final String memberId;
  final SequencedSet<PartitionId> partitionIds = new LinkedHashSet<>();

  /** The loaded partitions in which the member may hold locks, including forgotten ones. */
  final Set<SharePartition> attached = new LinkedHashSet<>();

  /** The sessions of its connection. */
  Set<ShareSession> siblings = new HashSet<>();

  @Nullable PendingShareFetch pendingFetch;

  final DeliveryIsolation isolation;

  /** The epoch of the next request. */
  int epoch;

  /** When the connection of its first request was opened. */
  long connectionTimeMs = Long.MIN_VALUE;

  long reservedBytes;
  boolean isClosed;

  ShareSession(String groupId, String memberId, IsolationLeases leases, Scheduler scheduler) {
    this.groupId = groupId;
    this.memberId = memberId;
    isolation = new DeliveryIsolation(this, leases, scheduler);
  }

  /** Ends a waiting fetch, whose response the member no longer expects. */
  void cancelFetch() {
    if (pendingFetch != null) {
      pendingFetch.complete();
    }
  }
}
