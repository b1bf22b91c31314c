package io.towline.network.transport.memory;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.resource.MemoryPool;
import io.towline.network.MemoryLimitException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that the connections of one traffic class share. When it is full, it closes the
 * connections with the greatest product of held bytes and time without progress, but spares the
 * oldest active transfers. Thread-safe. See journal/decisions/platform/memory-accounting.md.
 */
public final class TrafficMemory {
  /** A connection that holds at most this much may use the last sixteenth of the pool. */
  private static final int SMALL_HOLDING_BYTES = 64 << 10;

  /** A connection that holds more than two default batches may not use the last eighth. */
  private static final int ORDINARY_HOLDING_BYTES = 2 << 20;

  /** Before this time without progress, a connection is closed only for one that holds less. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(100);

  /** A slow link frees space in a socket's buffer only every few seconds. */
  private static final long MIN_LARGE_BATCH_STALL_NANOS = MILLISECONDS.toNanos(5_000);

  /** An older transfer of a client counts as inactive. It is a client's default request timeout. */
  private static final long MAX_TRANSFER_NANOS = MILLISECONDS.toNanos(30_000);

  private record Candidate(
      ConnectionMemory account,
      long sizeBytes,
      long stallNanos,
      boolean isStalled,
      boolean isActiveTransfer) {

    double getScore() {
      return (double) sizeBytes * (stallNanos + MIN_STALL_NANOS);
    }
  }

  private final String limitName;
  private final MemoryPool pool;
  private final LongSupplier clockNanos;
  private final boolean holdsLargeBatches;

  /** Concurrent, so that accepting a connection never waits for a scan. */
  private final Set<ConnectionMemory> accounts = ConcurrentHashMap.newKeySet();

  /** The part of the pool that handlers hold. */
  private final AtomicLong handlerBytes = new AtomicLong();

  /** The bytes of evicted connections that their event loops have yet to close. */
  @GuardedBy("this")
  private long evictedBytes;

  /** {@code limitName} names the limit in messages. */
  public TrafficMemory(String limitName, MemoryPool pool, LongSupplier clockNanos) {
    this(limitName, pool, clockNanos, /* holdsLargeBatches= */ false);
  }

  private TrafficMemory(
      String limitName, MemoryPool pool, LongSupplier clockNanos, boolean holdsLargeBatches) {
    this.holdsLargeBatches = holdsLargeBatches;
    this.limitName = limitName;
    this.pool = pool;
    this.clockNanos = clockNanos;
  }

  /**
   * Creates the memory for the large batches of followers. One batch may fill it, and a transfer
   * that makes progress is never closed, since the refused follower can wait.
   */
  public static TrafficMemory createForLargeBatches(MemoryPool pool, LongSupplier clockNanos) {
    return new TrafficMemory(
        "the limit for large batches", pool, clockNanos, /* holdsLargeBatches= */ true);
  }

  public MemoryPool getPool() {
    return pool;
  }

  long getNowNanos() {
    return clockNanos.getAsLong();
  }

  void addAccount(ConnectionMemory account) {
    accounts.add(account);
  }

  synchronized void removeAccount(ConnectionMemory account) {
    accounts.remove(account);
    evictedBytes -= account.evictedBytes;
    account.evictedBytes = 0;
  }

  void addHandlerBytes(long deltaBytes) {
    handlerBytes.addAndGet(deltaBytes);
  }

  /** Whether unanswered requests hold so much that each connection gets one at a time. */
  boolean isBacklogged() {
    return handlerBytes.get() > pool.getLimitBytes() / 2;
  }

  /**
   * Throws if the unanswered requests of other connections hold over three quarters of the pool.
   *
   * @param ownBytes what those of the requester hold
   */
  void requireResponseHeadroom(long ownBytes) {
    long otherBytes = handlerBytes.get() - ownBytes;
    if (otherBytes > pool.getLimitBytes() / 4 * 3) {
      throw new MemoryLimitException(
          "unanswered requests hold %d bytes of %s=%d"
              .formatted(otherBytes, limitName, pool.getLimitBytes()));
    }
  }

  /** Responses shrink while the first half fills, which leaves the second half for requests. */
  int getResponseAllowanceBytes() {
    long limitBytes = pool.getLimitBytes();
    return Math.clamp(
        Math.max((limitBytes / 2 - pool.getUsedBytes()) / 4, limitBytes / 512),
        1,
        Integer.MAX_VALUE);
  }

  /**
   * Takes {@code sizeBytes} for {@code requester}, which then holds {@code holdingBytes}.
   *
   * @throws MemoryLimitException if closing stalled and larger connections would not free enough
   */
  void reserve(ConnectionMemory requester, long sizeBytes, long holdingBytes) {
    long limitBytes = pool.getLimitBytes();
    long ceilingBytes = limitBytes;
    if (holdingBytes > SMALL_HOLDING_BYTES && !holdsLargeBatches) {
      ceilingBytes -= holdingBytes > ORDINARY_HOLDING_BYTES ? limitBytes / 8 : limitBytes / 16;
    }
    boolean isGranted =
        (pool.getUsedBytes() + sizeBytes <= ceilingBytes && pool.tryReserve(sizeBytes))
            || (holdingBytes <= ceilingBytes
                && reserveByEviction(requester, sizeBytes, holdingBytes, ceilingBytes));
    if (!isGranted) {
      throw new MemoryLimitException(
          "no memory for %d bytes, with %d in use of %s=%d"
              .formatted(holdingBytes, pool.getUsedBytes(), limitName, limitBytes));
    }
  }

  /** Evicted bytes count as free before they are, up to a quarter of the limit. */
  private synchronized boolean reserveByEviction(
      ConnectionMemory requester, long sizeBytes, long holdingBytes, long ceilingBytes) {
    long limitBytes = pool.getLimitBytes();
    long missingBytes = pool.getUsedBytes() - evictedBytes + sizeBytes - ceilingBytes;
    if (missingBytes > 0) {
      List<Candidate> candidates = orderCandidates(findCandidates(requester, holdingBytes));
      if (candidates.stream().mapToLong(Candidate::sizeBytes).sum() < missingBytes) {
        return false;
      }
      // Freeing a further sixteenth saves the next reservations a scan of all accounts.
      for (Candidate candidate : candidates) {
        if (missingBytes <= (candidate.isStalled() ? -limitBytes / 16 : 0)) {
          break;
        }
        evict(candidate);
        missingBytes -= candidate.sizeBytes;
      }
    }
    if (sizeBytes - pool.getFreeBytes() > limitBytes / 4) {
      return false;
    }
    pool.forceReserve(sizeBytes);
    return true;
  }

  private List<Candidate> findCandidates(ConnectionMemory requester, long holdingBytes) {
    long nowNanos = getNowNanos();
    var candidates = new ArrayList<Candidate>();
    for (ConnectionMemory account : accounts) {
      long sizeBytes = account.getReclaimableBytes();
      if (sizeBytes > 0 && !account.equals(requester)) {
        long stallNanos = nowNanos - account.getProgressNanos();
        boolean isStalled =
            stallNanos >= (holdsLargeBatches ? MIN_LARGE_BATCH_STALL_NANOS : MIN_STALL_NANOS);
        if (isStalled || (sizeBytes > holdingBytes && !holdsLargeBatches)) {
          long idleNanos = nowNanos - account.getTransferNanos();
          boolean isActiveTransfer =
              isStalled
                  && sizeBytes > SMALL_HOLDING_BYTES
                  && idleNanos <= stallNanos
                  && idleNanos < MIN_LARGE_BATCH_STALL_NANOS
                  && stallNanos < MAX_TRANSFER_NANOS;
          candidates.add(
              new Candidate(account, sizeBytes, stallNanos, isStalled, isActiveTransfer));
        }
      }
    }
    return candidates;
  }

  /**
   * Returns {@code candidates} in the order of eviction. On a saturated link, the scores alone
   * would close each transfer shortly before its end. So the oldest active transfers are omitted,
   * up to half of the pool, and the others exchange their positions so that the youngest is first.
   */
  private List<Candidate> orderCandidates(List<Candidate> candidates) {
    var transfers =
        new ArrayList<>(candidates.stream().filter(Candidate::isActiveTransfer).toList());
    transfers.sort(Comparator.comparingLong(Candidate::stallNanos));
    long exemptBytes = 0;
    while (!transfers.isEmpty()
        && exemptBytes + transfers.getLast().sizeBytes <= pool.getLimitBytes() / 2) {
      exemptBytes += transfers.removeLast().sizeBytes;
    }
    Iterator<Candidate> youngest = transfers.iterator();
    var ordered = new ArrayList<Candidate>();
    candidates.sort(Comparator.comparingDouble(Candidate::getScore).reversed());
    for (Candidate candidate : candidates) {
      if (!candidate.isActiveTransfer) {
        ordered.add(candidate);
      } else if (youngest.hasNext()) {
        ordered.add(youngest.next());
      }
    }
    return ordered;
  }

  @GuardedBy("this")
  private void evict(Candidate candidate) {
    accounts.remove(candidate.account);
    candidate.account.evictedBytes = candidate.sizeBytes;
    evictedBytes += candidate.sizeBytes;
    candidate.account.evict(
        new MemoryLimitException(
            "it has held %d bytes for %d ms, and %s=%d is reached"
                .formatted(
                    candidate.sizeBytes,
                    NANOSECONDS.toMillis(candidate.stallNanos),
                    limitName,
                    pool.getLimitBytes())));
  }
}
