package io.towline.broker.produce;

import io.towline.broker.client.KafkajsRequest;
import io.towline.storage.store.LogStore;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Decides whether a directory whose disk is behind takes a further batch. Thread-safe. */
final class DiskBacklogs {
  enum Decision {
    ACCEPT,
    ACCEPT_AND_PAUSE,
    REFUSE
  }

  /** How long a disk's backlog only slows producers down, before their batches are refused. */
  private static final long MAX_OVERLOAD_MS = 1_000;

  /**
   * kafkajs assigns keyless records to other partitions when it retries, and can then lose them.
   * Requests of its versions use a reserve before they are refused.
   */
  private static final int LAST_RESERVE_VERSION = KafkajsRequest.LAST_VERSION;

  /** A directory's reserve is at most this fraction of the memory for requests. */
  private static final int RESERVE_DIVISOR = 8;

  private static final long MAX_RESERVE_BYTES = 16 << 20;

  private record Overload(long startMs, AtomicLong usedReserveBytes) {}

  private final Map<LogStore, Overload> overloads = new ConcurrentHashMap<>();

  Decision admitBatch(LogStore store, int batchBytes, ProduceOrigin producer, long nowMs) {
    if (!store.isOverloaded()) {
      overloads.remove(store);
      return Decision.ACCEPT;
    }
    Overload overload =
        overloads.computeIfAbsent(store, _ -> new Overload(nowMs, new AtomicLong()));
    boolean isAccepted =
        nowMs - overload.startMs <= MAX_OVERLOAD_MS
            || (producer.version() <= LAST_RESERVE_VERSION
                && overload.usedReserveBytes.addAndGet(batchBytes)
                    <= Math.min(
                        MAX_RESERVE_BYTES, producer.memory().getLimitBytes() / RESERVE_DIVISOR));
    return isAccepted ? Decision.ACCEPT_AND_PAUSE : Decision.REFUSE;
  }
}
