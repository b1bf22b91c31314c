package io.towline.network.transport.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.resource.ResourceBudget;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the accepted connections of a process by its file descriptors and its heap. At the bound,
 * the address with the most connections loses those that have been idle longest. Thread-safe.
 */
public final class ConnectionSlots {
  /** This fraction of the connections is closed at once, which saves the next accepts a sort. */
  private static final int EVICTION_DIVISOR = 64;

  private final ResourceBudget budget;

  /** All accepted sockets, including those not yet added here and those evicted but still open. */
  private final AtomicInteger descriptorCount = new AtomicInteger();

  @GuardedBy("this")
  private final Set<Slot> slots = new HashSet<>();

  /** The number of connections so far. It orders activity without a clock read per request. */
  private volatile long sequence;

  /** One connection. */
  public final class Slot {
    private final InetAddress address;
    private final Runnable evictionHandler;
    private volatile long activitySequence;
    private volatile boolean isClusterTraffic;

    private Slot(InetAddress address, Runnable evictionHandler) {
      this.address = address;
      this.evictionHandler = evictionHandler;
    }

    public void recordActivity() {
      long current = sequence;
      if (activitySequence != current) {
        activitySequence = current;
      }
    }

    public void setClusterTraffic(boolean value) {
      isClusterTraffic = value;
    }

    public void remove() {
      synchronized (ConnectionSlots.this) {
        slots.remove(this);
      }
    }
  }

  /** A copy of a slot's order, which must not change during a sort. */
  private record Candidate(Slot slot, boolean isExempt, int addressCount, long activitySequence) {}

  public ConnectionSlots(ResourceBudget budget) {
    this.budget = budget;
  }

  /**
   * Counts an accepted socket, or returns false if it must be closed. Sockets whose victims are not
   * closed yet borrow from the peers' descriptors, and leave half of those for outbound
   * connections.
   */
  public boolean tryAcquireDescriptor() {
    if (descriptorCount.incrementAndGet()
        > budget.getClientDescriptorCount() + budget.getPeerDescriptorCount() / 2) {
      releaseDescriptor();
      return false;
    }
    return true;
  }

  public void releaseDescriptor() {
    descriptorCount.decrementAndGet();
  }

  /** {@code evictionHandler} closes the connection later. It runs on any thread, under a lock. */
  public synchronized Slot addConnection(InetAddress address, Runnable evictionHandler) {
    int maxCount = budget.getClientDescriptorCount();
    if (slots.size() >= maxCount) {
      for (Slot victim : selectVictims(1 + maxCount / EVICTION_DIVISOR)) {
        slots.remove(victim);
        victim.evictionHandler.run();
      }
    }
    var slot = new Slot(address, evictionHandler);
    slot.recordActivity();
    sequence = slot.activitySequence + 1;
    slots.add(slot);
    return slot;
  }

  @GuardedBy("this")
  private List<Slot> selectVictims(int count) {
    Map<InetAddress, Integer> countsByAddress = new HashMap<>();
    slots.forEach(slot -> countsByAddress.merge(slot.address, 1, Integer::sum));
    // Without an authorizer any client can send a node's requests, so the exemption has a limit.
    boolean exemptsNodes =
        slots.stream().filter(slot -> slot.isClusterTraffic).count() <= slots.size() / 2;
    return slots.stream()
        .map(slot ->
            new Candidate(
                slot,
                exemptsNodes && slot.isClusterTraffic,
                countsByAddress.getOrDefault(slot.address, 0),
                slot.activitySequence))
        .sorted(
            Comparator.comparing(Candidate::isExempt)
                .thenComparingInt(candidate -> -candidate.addressCount)
                .thenComparingLong(Candidate::activitySequence))
        .limit(count)
        .map(Candidate::slot)
        .toList();
  }
}
