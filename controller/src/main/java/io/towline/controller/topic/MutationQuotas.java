package io.towline.controller.topic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.resource.BoundedMap;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.ClientQuota;
import io.towline.node.TokenBucket;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code controller_mutation_rate}, which counts created and deleted partitions. Each
 * client has a token bucket that one request may overdraw.
 */
public final class MutationQuotas {
  private static final String QUOTA_KEY = "controller_mutation_rate";
  private static final int MAX_BUCKET_COUNT = 10_000;

  /** Who shares a bucket; a part is null if the quota does not distinguish by it. */
  private record Owner(@Nullable String user, @Nullable String clientId) {}

  /** The quota of one request. */
  static final class Account {
    private final TokenBucket bucket;
    private final long nowNanos;
    private final boolean isStrict;

    private Account(TokenBucket bucket, long nowNanos, boolean isStrict) {
      this.bucket = bucket;
      this.nowNanos = nowNanos;
      this.isStrict = isStrict;
    }

    /** Spends {@code partitionCount} tokens, or throws if the bucket is already overdrawn. */
    void charge(int partitionCount) {
      if (isStrict && getThrottleTimeMs() > 0) {
        throw new ApiException(ErrorCode.THROTTLING_QUOTA_EXCEEDED);
      }
      bucket.takeTokens(partitionCount, nowNanos);
    }

    int getThrottleTimeMs() {
      return bucket.getDelayMs(nowNanos);
    }
  }

  private final long burstSeconds;
  private final BoundedMap<Owner, TokenBucket> buckets = new BoundedMap<>(MAX_BUCKET_COUNT);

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
    ClientQuota quota =
        context
            .pluginAnswers()
            .findMutationQuota(
                ClientQuota.find(changes.getImage().quotas(), user, clientId, QUOTA_KEY));
    long nowNanos = MILLISECONDS.toNanos(changes.getMonotonicMs());
    if (quota == null) {
      return new Account(
          new TokenBucket(Double.MAX_VALUE, burstSeconds, nowNanos), nowNanos, false);
    }
    var owner = new Owner(quota.user(), quota.clientId());
    TokenBucket bucket =
        Objects.requireNonNullElseGet(
            buckets.get(owner), () -> new TokenBucket(quota.value(), burstSeconds, nowNanos));
    buckets.putAndEvict(owner, bucket);
    bucket.setRate(quota.value(), nowNanos);
    return new Account(bucket, nowNanos, context.version() >= strictSinceVersion);
  }
}
