package io.towline.broker.quota;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.NetUtil;
import io.towline.metadata.ClientQuota;
import io.towline.metadata.QuotaEntity;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the quota that applies to a client and accounts for its use. Thread-safe. */
final class QuotaTracker {
  /** Clients choose their ids, so the number of meters needs a bound. */
  private static final int MAX_METER_COUNT = 200_000;

  /** A meter with the longest client id holds 1 KiB, and all may take a sixteenth of the heap. */
  private static final int HEAP_BYTES_PER_METER = 16 << 10;

  private static final long EVICTION_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_REPORTED_ACCOUNTS = 1000;
  private static final int MIN_REFUSAL_THROTTLE_MS = 100;

  private static final long REPORTING_WINDOW_NANOS = MINUTES.toNanos(1);

  /** What a quota limits, by its key in the metadata. */
  enum Kind {
    PRODUCED_BYTES("producer_byte_rate"),
    FETCHED_BYTES("consumer_byte_rate"),
    /** A unit is a hundredth of a second. */
    REQUEST_TIME("request_percentage"),
    CONNECTIONS("connection_creation_rate");

    final String key;

    Kind(String key) {
      this.key = key;
    }
  }

  /** A rate, and the clients that share it: a null part is shared by all users or client ids. */
  record Limit(Account account, double ratePerSecond) {}

  record Account(Kind kind, @Nullable String userOrAddress, @Nullable String clientId) {}

  private final double burstSeconds;
  private final int maxMeterCount;
  private final Map<Account, QuotaMeter> meters = new ConcurrentHashMap<>();
  private final AtomicLong lastEvictionNanos = new AtomicLong();
  private final Map<Kind, Long> throttleCounts = new ConcurrentHashMap<>();

  QuotaTracker(double burstSeconds, long heapBytes) {
    maxMeterCount = Math.clamp(heapBytes / HEAP_BYTES_PER_METER, 1, MAX_METER_COUNT);
    this.burstSeconds = burstSeconds;
  }

  /** Returns the most specific quota: a user's before a client id's, a name before the default. */
  static @Nullable Limit findLimit(
      Map<QuotaEntity, SortedMap<String, Double>> quotas, Kind kind, String user, String clientId) {
    return createLimit(kind, ClientQuota.find(quotas, user, clientId, kind.key));
  }

  static @Nullable Limit createLimit(Kind kind, @Nullable ClientQuota quota) {
    return quota == null
        ? null
        : new Limit(new Account(kind, quota.user(), quota.clientId()), quota.value());
  }

  static @Nullable Limit findConnectionLimit(
      Map<QuotaEntity, SortedMap<String, Double>> quotas, InetAddress address, String hostName) {
    for (String name :
        Arrays.asList(address.getHostAddress(), NetUtil.toAddressString(address), hostName, null)) {
      var entity = new QuotaEntity(List.of(new QuotaEntityPart(QuotaEntity.IP, name)));
      Double rate =
          quotas.getOrDefault(entity, Collections.emptySortedMap()).get(Kind.CONNECTIONS.key);
      if (rate != null) {
        return new Limit(new Account(Kind.CONNECTIONS, address.getHostAddress(), null), rate);
      }
    }
    return null;
  }

  /** Returns the milliseconds for which the client must pause; 0 if {@code limit} is null. */
  int charge(@Nullable Limit limit, double units, long nowNanos) {
    if (limit == null) {
      return 0;
    }
    int throttleMs =
        getOrCreateMeter(limit, nowNanos).chargeUnits(units, limit.ratePerSecond(), nowNanos);
    if (throttleMs > 0 && units > 0) {
      throttleCounts.merge(limit.account().kind(), 1L, Long::sum);
    }
    return throttleMs;
  }

  /**
   * Returns the units that one response may use: none while the account is overdrawn. All of its
   * clients resume at the same time, and the fastest overdraws it again, so one that was refused
   * gets a second of the rate, up to a debt of two bursts. That debt includes a response for each
   * fetcher that has waited longer, and only a fetcher without such a predecessor gets a burst.
   */
  int getAllowance(Limit limit, QuotaFetcher fetcher, long nowNanos) {
    QuotaMeter meter = getOrCreateMeter(limit, nowNanos);
    meter.setRate(limit.ratePerSecond(), nowNanos);
    int delayMs = meter.getDelayMs(nowNanos);
    double spareSeconds = 2 * burstSeconds - delayMs / 1000.0;
    FetchQueue queue = meter.findFetchQueue();
    int shareCount = (int) Math.floor(spareSeconds / (queue == null ? 1 : queue.shareSeconds)) + 1;
    int predecessorCount =
        queue == null ? 0 : queue.countPredecessors(fetcher, shareCount, nowNanos);
    int allowanceBytes = 0;
    if (delayMs == 0 && predecessorCount == 0) {
      allowanceBytes = (int) Math.ceil(limit.ratePerSecond() * burstSeconds);
    } else if ((delayMs == 0 || fetcher.wasRefused) && predecessorCount < shareCount) {
      allowanceBytes = (int) Math.ceil(limit.ratePerSecond());
    }
    fetcher.allowanceBytes = allowanceBytes;
    return allowanceBytes;
  }

  /**
   * Charges the response to a Fetch, and returns the throttle time in milliseconds. A fetcher joins
   * the queue only at its second refusal, so a client that always reconnects delays nobody.
   */
  int chargeFetch(Limit limit, QuotaFetcher fetcher, int sizeBytes, long nowNanos) {
    int throttleMs = charge(limit, sizeBytes, nowNanos);
    int allowanceBytes = fetcher.allowanceBytes;
    if (allowanceBytes < 0) {
      return throttleMs;
    }
    QuotaMeter meter = getOrCreateMeter(limit, nowNanos);
    FetchQueue queue = meter.findFetchQueue();
    if (allowanceBytes == 0) {
      // A fetcher can wait for its predecessors while the account has no debt.
      throttleMs = Math.max(throttleMs, MIN_REFUSAL_THROTTLE_MS);
    } else if (queue != null && sizeBytes > 0) {
      queue.shareSeconds =
          sizeBytes > allowanceBytes ? Math.max(1, sizeBytes / limit.ratePerSecond()) : 1;
    }
    if (allowanceBytes == 0 && fetcher.wasRefused) {
      long absenceMs = throttleMs + (long) (burstSeconds * 1000);
      meter.getOrCreateFetchQueue().addFetcher(fetcher, nowNanos + MILLISECONDS.toNanos(absenceMs));
    } else if (queue != null) {
      queue.removeFetcher(fetcher);
    }
    fetcher.wasRefused = allowanceBytes <= Math.ceil(limit.ratePerSecond());
    fetcher.allowanceBytes = -1;
    return throttleMs;
  }

  QuotaStatus getStatus(long nowNanos) {
    return new QuotaStatus(
        Arrays.stream(Kind.values())
            .collect(
                Collectors.toMap(kind -> kind.key, kind -> throttleCounts.getOrDefault(kind, 0L))),
        meters.entrySet().stream()
            .filter(entry ->
                isReported(entry.getKey())
                    && entry.getValue().isChargedSince(nowNanos - REPORTING_WINDOW_NANOS))
            .limit(MAX_REPORTED_ACCOUNTS)
            .map(entry ->
                new QuotaStatus.Account(
                    entry.getKey().kind().key,
                    entry.getKey().userOrAddress(),
                    entry.getKey().clientId(),
                    entry.getValue().getUsage()))
            .toList());
  }

  private static boolean isReported(Account account) {
    return account.kind() != Kind.CONNECTIONS
        && (account.clientId() == null
            || account.clientId().length() <= ClientQuota.MAX_NAME_LENGTH);
  }

  private QuotaMeter getOrCreateMeter(Limit limit, long nowNanos) {
    Account account = limit.account();
    QuotaMeter meter = meters.get(account);
    if (meter != null) {
      return meter;
    }
    if (meters.size() >= maxMeterCount
        && Math.abs(nowNanos - lastEvictionNanos.get()) > EVICTION_INTERVAL_NANOS) {
      lastEvictionNanos.set(nowNanos);
      meters.values().removeIf(candidate -> candidate.isBucketFull(nowNanos));
    }
    // Past the bound, further clients share one meter rather than escape their quota.
    return meters.computeIfAbsent(
        meters.size() < maxMeterCount ? account : new Account(account.kind(), "", ""),
        _ -> new QuotaMeter(limit.ratePerSecond(), burstSeconds, nowNanos));
  }
}
