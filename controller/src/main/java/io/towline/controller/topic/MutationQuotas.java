package io.towline.controller.topic;

import io.towline.config.Config;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.ClientQuota;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code controller_mutation_rate}, which counts created and deleted partitions. Each
 * client has a token bucket that one request may overdraw.
 */
public final class MutationQuotas {
  private static final String QUOTA_KEY = "controller_mutation_rate";
  private static final int MAX_BUCKET_COUNT = 10_000;
  private static final double MS_PER_SECOND = 1_000;

  /** Who shares a bucket; a part is null if the quota does not distinguish by it. */
  private record Owner(@Nullable String user, @Nullable String clientId) {}

  private static final class Bucket {
    double tokens = Double.MAX_VALUE;
    long refillMs;
  }

  /** The quota of one request. */
  static final class Account {
    private final Bucket bucket;
    private final double ratePerSecond;
    private final boolean isStrict;

    private Account(Bucket bucket, double ratePerSecond, boolean isStrict) {
      this.bucket = bucket;
      this.ratePerSecond = ratePerSecond;
      this.isStrict = isStrict;
    }

    /** Spends {@code partitionCount} tokens, or throws if the bucket is already overdrawn. */
    void charge(int partitionCount) {
      if (isStrict && bucket.tokens < 0) {
        throw new ApiException(ErrorCode.THROTTLING_QUOTA_EXCEEDED);
      }
      bucket.tokens -= partitionCount;
    }

    int getThrottleTimeMs() {
      return bucket.tokens >= 0
          ? 0
          : (int) Math.ceil(-bucket.tokens / ratePerSecond * MS_PER_SECOND);
    }
  }

  private final long burstSeconds;
  private final LinkedHashMap<Owner, Bucket> buckets = new LinkedHashMap<>();

  public MutationQuotas(Config config) {
    burstSeconds =
        (long) config.get(TopicSettings.QUOTA_WINDOW_COUNT)
            * config.get(TopicSettings.QUOTA_WINDOW_SECONDS);
  }

  /**
   * Returns the caller's account.
   *
   * @param strictSinceVersion the first request version that is refused instead of only delayed
   */
  Account openAccount(RequestContext context, ChangeSet changes, int strictSinceVersion) {
    String user = context.caller().principal().name();
    String clientId = Objects.requireNonNullElse(context.clientId(), "");
    ClientQuota quota = ClientQuota.find(changes.getImage().quotas(), user, clientId, QUOTA_KEY);
    if (quota == null) {
      return new Account(new Bucket(), 1, false);
    }
    var owner = new Owner(quota.user(), quota.clientId());
    Bucket bucket = Objects.requireNonNullElseGet(buckets.get(owner), Bucket::new);
    buckets.putLast(owner, bucket);
    if (buckets.size() > MAX_BUCKET_COUNT) {
      buckets.pollFirstEntry();
    }
    double elapsedSeconds = Math.max(0, changes.getMonotonicMs() - bucket.refillMs) / MS_PER_SECOND;
    bucket.tokens =
        Math.min(quota.value() * burstSeconds, bucket.tokens + quota.value() * elapsedSeconds);
    bucket.refillMs = changes.getMonotonicMs();
    return new Account(bucket, quota.value(), context.version() >= strictSinceVersion);
  }
}
