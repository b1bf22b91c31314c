package io.towline.broker.quota;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The connections that one quota has refused repeatedly, the longest wait first. Thread-safe. */
final class FetchQueue {
  private static final int MAX_SIZE = 10_000;

  /**
   * The quota that the latest response has used. A large batch exceeds the allowance of a second.
   */
  volatile double shareSeconds = 1;

  /** A consumer can stop fetching and keep its connection, so each entry has a deadline. */
  private final Map<QuotaFetcher, Long> deadlinesNanos = new LinkedHashMap<>();

  /**
   * Returns how many entries precede {@code fetcher} or its future entry, up to {@code maxCount}.
   */
  synchronized int countPredecessors(QuotaFetcher fetcher, int maxCount, long nowNanos) {
    int count = 0;
    for (Iterator<Map.Entry<QuotaFetcher, Long>> entries = deadlinesNanos.entrySet().iterator();
        entries.hasNext() && count < maxCount; ) {
      Map.Entry<QuotaFetcher, Long> entry = entries.next();
      if (entry.getKey().equals(fetcher)) {
        break;
      }
      if (entry.getKey().isClosed || nowNanos - entry.getValue() > 0) {
        entries.remove();
      } else {
        count++;
      }
    }
    return count;
  }

  /** A fetcher that is in the queue keeps its position. */
  synchronized void addFetcher(QuotaFetcher fetcher, long deadlineNanos) {
    if (deadlinesNanos.size() < MAX_SIZE || deadlinesNanos.containsKey(fetcher)) {
      deadlinesNanos.put(fetcher, deadlineNanos);
    }
  }

  synchronized void removeFetcher(QuotaFetcher fetcher) {
    deadlinesNanos.remove(fetcher);
  }
}
