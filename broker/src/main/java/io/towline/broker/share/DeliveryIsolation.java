package io.towline.broker.share;

import io.towline.metadata.Broker;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes suspect records that a consumer has abandoned their member's only delivery, so that a crash
 * counts against no other record.
 *
 * <p>On this broker, the member holds no other lock before or during that delivery. Other brokers'
 * locks are unknown, but a consumer fetches only while it has no records. So brokers take turns by
 * the wall clock, and each makes such a delivery only to a fetch that arrives in its time slot. See
 * journal/decisions/coordinators/isolated-share-deliveries.md.
 */
final class DeliveryIsolation {
  private static final long SLOT_MS = 300;

  /** The unused end of a slot, for the response's latency and the error of the clocks. */
  private static final long GUARD_MS = 100;

  private static final long MIN_RETRY_DELAY_MS = 50;
  private static final long MAX_RETRY_DELAY_MS = 150;

  /**
   * What a fetch may deliver now.
   *
   * @param partitions in the order of their turns
   * @param isDeferred whether records are withheld, so that the member should fetch again soon
   */
  record Selection(List<SharePartition> partitions, boolean allowsIsolation, boolean isDeferred) {}

  private final ShareSession session;
  private long firstFetchMs = Long.MAX_VALUE;
  private long fetchMs;

  /** Whether the current fetch has found such records in its slot, which then outlasts a load. */
  private boolean hasSlot;

  private @Nullable SharePartition isolatedPartition;

  DeliveryIsolation(ShareSession session) {
    this.session = session;
  }

  /** The delay varies with {@code sequence}, so that no client's period misses every slot. */
  static long computeRetryDelayMs(long sequence) {
    return MIN_RETRY_DELAY_MS
        + Math.floorMod(HashCommon.mix(sequence), MAX_RETRY_DELAY_MS - MIN_RETRY_DELAY_MS);
  }

  void recordFetch(long nowMs) {
    firstFetchMs = Math.min(firstFetchMs, nowMs);
    fetchMs = nowMs;
    hasSlot = false;
  }

  void recordDelivery(SharePartition partition) {
    isolatedPartition = partition;
  }

  Selection selectPartitions(ShareContext context, List<SharePartition> partitions) {
    if (isolatedPartition != null && isolatedPartition.hasLocksOf(session.memberId)) {
      return new Selection(List.of(), /* allowsIsolation= */ false, /* isDeferred= */ true);
    }
    isolatedPartition = null;
    if (partitions.stream().noneMatch(SharePartition::needsIsolation)) {
      hasSlot = false;
      return new Selection(partitions, /* allowsIsolation= */ false, /* isDeferred= */ false);
    }
    if (session.attached.stream().anyMatch(partition -> partition.hasLocksOf(session.memberId))) {
      // A member that kept getting other records would never be without a lock.
      return new Selection(List.of(), /* allowsIsolation= */ false, /* isDeferred= */ true);
    }
    hasSlot = hasSlot || isFetchInSlot(context);
    var selected = new ArrayList<SharePartition>();
    if (hasSlot) {
      partitions.stream().filter(SharePartition::needsIsolation).forEach(selected::add);
    }
    partitions.stream().filter(partition -> !partition.needsIsolation()).forEach(selected::add);
    return new Selection(selected, /* allowsIsolation= */ hasSlot, /* isDeferred= */ !hasSlot);
  }

  private boolean isFetchInSlot(ShareContext context) {
    int localId = context.replicas.getBroker().getId();
    List<Integer> brokerIds =
        context.getImage().getBrokers().stream()
            .filter(broker -> !broker.isFenced() || broker.id() == localId)
            .map(Broker::id)
            .toList();
    if (brokerIds.size() <= 1) {
      return true;
    }
    long wallClockMs = context.scheduler.getWallClockMs();
    long elapsedMs = wallClockMs % SLOT_MS;
    // A new member's first fetches cross those that return whatever has ended its predecessor.
    return fetchMs - firstFetchMs >= SLOT_MS
        && brokerIds.get(Math.floorMod(wallClockMs / SLOT_MS, brokerIds.size())) == localId
        && elapsedMs < SLOT_MS - GUARD_MS
        && context.scheduler.getNowMs() - fetchMs <= elapsedMs;
  }
}
