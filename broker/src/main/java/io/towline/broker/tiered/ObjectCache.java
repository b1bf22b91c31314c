package io.towline.broker.tiered;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.towline.config.concurrent.Scheduler;
import io.towline.network.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded cache of what is read from the remote store, in which concurrent readers share one
 * request. Thread-safe.
 */
final class ObjectCache {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCache.class);

  /** A failure stays this long, so that the polls that waited see it and do not flood the store. */
  private static final int FAILURE_TTL_MS = 500;

  /** An entry that was read ahead and not used for this long has lost its reader. */
  private static final int READ_AHEAD_TTL_MS = 30_000;

  private static final int MAX_WAITER_COUNT = 100_000;
  private static final int ENTRY_BYTES = 256;

  /** One kind of value, how to get its size, and what receives it once it is evicted. */
  record Kind<T>(Class<T> type, ToLongFunction<T> sizeGetter, Consumer<T> evictionHandler) {
    Kind(Class<T> type, ToLongFunction<T> sizeGetter) {
      this(type, sizeGetter, _ -> {});
    }
  }

  private static final class Entry {
    final CompletableFuture<Object> value = new CompletableFuture<>();
    Runnable evictionHandler = () -> {};
    long sizeBytes;
    long timeMs;
  }

  private final long capacityBytes;
  private final Scheduler scheduler;

  // The monitor guards all of these. Both maps have the least recently used entry first.
  private final SequencedMap<Object, Entry> used = new LinkedHashMap<>();
  private final SequencedMap<Object, Entry> readAhead = new LinkedHashMap<>();
  private long totalBytes;
  private long readAheadBytes;
  private long loadingBytes;
  private final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>();

  ObjectCache(long capacityBytes, Scheduler scheduler) {
    this.capacityBytes = capacityBytes;
    this.scheduler = scheduler;
  }

  /**
   * Completes once the values of {@code keys} may be loaded. A reader that waits holds no value,
   * and then requests all of its own together, so that none is evicted before the last arrives.
   */
  synchronized CompletableFuture<Void> awaitAdmission(List<?> keys) {
    if (isAdmitting()
        || keys.stream().allMatch(key -> used.containsKey(key) || readAhead.containsKey(key))) {
      return completedFuture(null);
    }
    if (waiters.size() >= MAX_WAITER_COUNT) {
      return failedFuture(
          new IOException("%d reads are waiting for the remote store".formatted(waiters.size())));
    }
    waiters.add(new CompletableFuture<>());
    return waiters.getLast();
  }

  /**
   * Returns the value of {@code key}, from {@code loader} if it is absent. It counts as {@code
   * expectedBytes} meanwhile.
   */
  <T> CompletableFuture<T> getValue(
      Object key, Kind<T> kind, long expectedBytes, Supplier<CompletableFuture<T>> loader) {
    Entry entry;
    boolean isNew;
    synchronized (this) {
      entry = takeEntry(key);
      isNew = entry == null;
      if (entry == null) {
        entry = createEntry(expectedBytes);
      }
      used.putLast(key, entry);
      totalBytes += entry.sizeBytes;
      evictEntries();
    }
    if (isNew) {
      loadEntry(key, entry, kind, loader);
    }
    return entry.value.thenApply(kind.type::cast);
  }

  /**
   * Starts to load an absent value, unless that would displace those that readers are waiting for.
   */
  <T> void prefetchValue(
      Object key, Kind<T> kind, long expectedBytes, Supplier<CompletableFuture<T>> loader) {
    Entry entry;
    synchronized (this) {
      while (!readAhead.isEmpty()
          && readAhead.firstEntry().getValue().value.isDone()
          && scheduler.getNowMs() - readAhead.firstEntry().getValue().timeMs > READ_AHEAD_TTL_MS) {
        takeEntry(readAhead.firstEntry().getKey());
      }
      if (used.containsKey(key)
          || readAhead.containsKey(key)
          || readAheadBytes + expectedBytes > capacityBytes / 2
          || loadingBytes + expectedBytes > capacityBytes / 4) {
        return;
      }
      entry = createEntry(expectedBytes);
      readAhead.put(key, entry);
      readAheadBytes += entry.sizeBytes;
      totalBytes += entry.sizeBytes;
      evictEntries();
    }
    loadEntry(key, entry, kind, loader);
  }

  /** Makes a later read of {@code key}, whose value has proved invalid, ask the store again. */
  void expireValue(Object key) {
    scheduler.schedule(
        () -> {
          synchronized (this) {
            takeEntry(key);
          }
        },
        FAILURE_TTL_MS);
  }

  private boolean isAdmitting() {
    return loadingBytes <= capacityBytes / 4;
  }

  private synchronized @Nullable CompletableFuture<Void> takeWaiter() {
    return isAdmitting() ? waiters.poll() : null;
  }

  private Entry createEntry(long expectedBytes) {
    var entry = new Entry();
    entry.sizeBytes = ENTRY_BYTES + expectedBytes;
    entry.timeMs = scheduler.getNowMs();
    loadingBytes += expectedBytes;
    return entry;
  }

  private <T> void loadEntry(
      Object key, Entry entry, Kind<T> kind, Supplier<CompletableFuture<T>> loader) {
    Futures.handleResult(
        completedFuture(key).thenCompose(_ -> loader.get()),
        (value, failure) -> {
          synchronized (this) {
            loadingBytes -= entry.sizeBytes - ENTRY_BYTES;
            long growthBytes =
                ENTRY_BYTES
                    + (value == null ? 0 : kind.sizeGetter.applyAsLong(value))
                    - entry.sizeBytes;
            entry.sizeBytes += growthBytes;
            if (value != null) {
              entry.evictionHandler = () -> kind.evictionHandler.accept(value);
            }
            entry.timeMs = scheduler.getNowMs();
            boolean isReadAhead = entry.equals(readAhead.get(key));
            readAheadBytes += isReadAhead ? growthBytes : 0;
            totalBytes += isReadAhead || entry.equals(used.get(key)) ? growthBytes : 0;
            if (entry.equals(used.get(key))) {
              used.putLast(key, entry);
            }
            evictEntries();
          }
          if (value != null) {
            entry.value.complete(value);
          } else {
            LOG.warn("Cannot read {}: {}", key, String.valueOf(failure));
            entry.value.completeExceptionally(requireNonNull(failure));
          }
          for (var waiter = takeWaiter(); waiter != null; waiter = takeWaiter()) {
            waiter.complete(null);
          }
        });
  }

  /** Removes the entry of {@code key}, and returns it unless it is an expired failure. */
  private @Nullable Entry takeEntry(Object key) {
    Entry entry = readAhead.remove(key);
    if (entry != null) {
      readAheadBytes -= entry.sizeBytes;
    } else {
      entry = used.remove(key);
    }
    if (entry == null) {
      return null;
    }
    totalBytes -= entry.sizeBytes;
    return entry.value.isCompletedExceptionally()
            && scheduler.getNowMs() - entry.timeMs > FAILURE_TTL_MS
        ? null
        : entry;
  }

  private void evictEntries() {
    for (Iterator<Entry> entries = used.values().iterator();
        totalBytes > capacityBytes && entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.value.isDone()) {
        entries.remove();
        entry.evictionHandler.run();
        totalBytes -= entry.sizeBytes;
      }
    }
  }
}
