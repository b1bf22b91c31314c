package io.towline.broker.share;

import io.towline.protocol.extension.IsolationLeaseSignal;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The leases for {@link DeliveryIsolation} that this broker has granted, one for each member. */
final class IsolationLeaseTable {
  /** Ends the lease of a leader that has failed, or whose member has. */
  static final long LEASE_DURATION_MS = 10_000;

  static final int MAX_LEASE_COUNT = 10_000;

  private record Lease(int leaderId, long sequence, long deadlineMs) {}

  /** In the order of their deadlines. */
  private final SequencedMap<Long, Lease> leasesByMemberHash = new LinkedHashMap<>();

  /** Members with equal hashes share a lease, which only delays them. */
  static long hashMember(IsolationLeaseSignal signal) {
    return ((long) signal.groupId().hashCode() << Integer.SIZE) + signal.memberId().hashCode();
  }

  /** Returns false if it refuses an acquisition. */
  boolean applySignal(IsolationLeaseSignal signal, long nowMs) {
    while (!leasesByMemberHash.isEmpty()
        && leasesByMemberHash.firstEntry().getValue().deadlineMs <= nowMs) {
      leasesByMemberHash.pollFirstEntry();
    }
    long memberHash = hashMember(signal);
    Lease lease = leasesByMemberHash.get(memberHash);
    if (signal.isRelease()) {
      if (lease != null
          && lease.leaderId == signal.leaderId()
          && lease.sequence == signal.sequence()) {
        leasesByMemberHash.remove(memberHash);
      }
      return true;
    }
    if (lease == null
        ? leasesByMemberHash.size() >= MAX_LEASE_COUNT
        : lease.leaderId != signal.leaderId()) {
      return false;
    }
    leasesByMemberHash.putLast(
        memberHash, new Lease(signal.leaderId(), signal.sequence(), nowMs + LEASE_DURATION_MS));
    return true;
  }
}
