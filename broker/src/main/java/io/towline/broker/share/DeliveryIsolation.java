package io.towline.broker.share;

import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.extension.IsolationLeaseSignal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Delivers suspect records that a consumer has abandoned in isolation, so that a crash at one of
 * them counts against no other.
 *
 * <p>On this broker, the member holds no other lock before or during that delivery. Across brokers,
 * it requires the member's lease, which one leader has at a time. See
 * journal/decisions/coordinators/isolated-share-deliveries.md.
 */
final class DeliveryIsolation {
  /** The longest wait of a fetch whose records are withheld. */
  static final long RETRY_DELAY_MS = 100;

  private static final long RENEWAL_INTERVAL_MS = IsolationLeaseTable.LEASE_DURATION_MS / 4;

  /** What a fetch does about the records that need isolation. */
  enum Mode {
    /** There are none, or another partition has the turn. */
    ORDINARY,
    /** It waits for the arbiter's response. */
    ACQUIRING,
    /** It may deliver them. */
    ISOLATING,
    /** They are withheld, so the member should fetch again soon. */
    DEFERRED
  }

  /**
   * What a fetch may deliver now.
   *
   * @param partitions in the order of their turns
   */
  record Selection(List<SharePartition> partitions, Mode mode) {}

  private final ShareSession session;
  private final IsolationLeases leases;
  private final Scheduler scheduler;

  /** The acquisition that was granted. */
  private @Nullable IsolationLeaseSignal lease;

  private Runnable renewalCancellation = () -> {};
  private boolean isRequestInFlight;

  /** Whether the current fetch has requested the lease. */
  private boolean hasRequested;

  private @Nullable SharePartition isolatedPartition;

  DeliveryIsolation(ShareSession session, IsolationLeases leases, Scheduler scheduler) {
    this.session = session;
    this.leases = leases;
    this.scheduler = scheduler;
  }

  void recordDelivery(SharePartition partition) {
    isolatedPartition = partition;
  }

  /**
   * Follows the acknowledgements of each request. The end of a session releases no lease, or other
   * leaders would deliver to the fetches that a crashed member has left with them.
   */
  void handleAcknowledgements() {
    if (isolatedPartition != null && !isolatedPartition.hasLocksOf(session.memberId)) {
      isolatedPartition = null;
      releaseUnusedLease();
    }
  }

  void handleFetchEnd() {
    hasRequested = false;
    releaseUnusedLease();
  }

  /** The first of {@code partitions} that has records decides whether the fetch isolates. */
  Selection selectPartitions(
      List<SharePartition> partitions, Predicate<SharePartition> hasRecords) {
    if (isolatedPartition != null) {
      return new Selection(List.of(), Mode.DEFERRED);
    }
    if (partitions.stream().noneMatch(SharePartition::needsIsolation)) {
      releaseUnusedLease();
      return new Selection(partitions, Mode.ORDINARY);
    }
    List<SharePartition> ordinary =
        partitions.stream().filter(partition -> !partition.needsIsolation()).toList();
    if (partitions.stream()
        .takeWhile(partition -> !partition.needsIsolation())
        .anyMatch(hasRecords)) {
      releaseUnusedLease();
      return new Selection(ordinary, Mode.ORDINARY);
    }
    // A member that kept getting other records would never be without a lock.
    if (session.attached.stream().anyMatch(partition -> partition.hasLocksOf(session.memberId))) {
      releaseUnusedLease();
      return new Selection(List.of(), Mode.DEFERRED);
    }
    if (lease == null && !hasRequested && !isRequestInFlight) {
      requestLease();
    }
    if (hasRequested && isRequestInFlight) {
      return new Selection(List.of(), Mode.ACQUIRING);
    }
    var selected = new ArrayList<SharePartition>();
    if (lease != null) {
      partitions.stream().filter(SharePartition::needsIsolation).forEach(selected::add);
    }
    selected.addAll(ordinary);
    return new Selection(selected, lease != null ? Mode.ISOLATING : Mode.DEFERRED);
  }

  private void requestLease() {
    hasRequested = true;
    isRequestInFlight = true;
    IsolationLeaseSignal acquisition = leases.createAcquisition(session);
    leases.sendSignal(
        acquisition,
        isGranted -> {
          isRequestInFlight = false;
          if (isGranted) {
            lease = acquisition;
            scheduleRenewal(acquisition);
          }
          if (session.pendingFetch == null) {
            releaseUnusedLease();
          } else {
            session.pendingFetch.handleChange();
          }
        });
  }

  private void scheduleRenewal(IsolationLeaseSignal acquisition) {
    renewalCancellation =
        scheduler.schedule(
            () -> {
              if (isolatedPartition == null || isolatedPartition.hasLocksOf(session.memberId)) {
                leases.sendSignal(acquisition, _ -> {});
                scheduleRenewal(acquisition);
              }
            },
            RENEWAL_INTERVAL_MS);
  }

  private void releaseUnusedLease() {
    if (lease != null && isolatedPartition == null) {
      renewalCancellation.run();
      leases.sendSignal(lease.toRelease(), _ -> {});
      lease = null;
      hasRequested = false;
    }
  }
}
