package io.towline.broker.quota;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the quotas for metrics.
 *
 * @param throttleCounts by quota key, how often a client was over its quota since start-up
 */
public record QuotaStatus(Map<String, Long> throttleCounts, List<Account> activeAccounts) {
  /** The clients that share one quota. A null part is shared by all users or client ids. */
  public record Account(
      String quotaKey, @Nullable String user, @Nullable String clientId, Usage usage) {}

  /** Totals since the account's first request. */
  public record Usage(long unitCount, long throttleCount, long throttleMs) {}
}
