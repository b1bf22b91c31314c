package io.towline.server.metrics;

import io.towline.broker.quota.QuotaStatus;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** The metrics of client quotas. Only the MBeans name users and client ids. */
record QuotaMetrics(Samples samples, RecentActivity recent) {
  private static final Pattern UNQUOTED_VALUE = Pattern.compile("[\\w%. -]*");

  void addQuotas(QuotaStatus status) {
    status
        .throttleCounts()
        .forEach((quotaKey, count) ->
            samples.addCounter(
                "quota_throttles",
                "Requests or connections that exceeded a quota.",
                count,
                "quota",
                quotaKey));
    for (QuotaStatus.Account account : status.activeAccounts()) {
      switch (account.quotaKey()) {
        case "producer_byte_rate" -> addAccount(account, "Produce", "byte-rate");
        case "consumer_byte_rate" -> addAccount(account, "Fetch", "byte-rate");
        default -> addAccount(account, "Request", "request-time");
      }
    }
  }

  private void addAccount(QuotaStatus.Account account, String type, String rateName) {
    String name =
        "kafka.server:type="
            + type
            + formatTag("user", account.user() == null ? null : encodeUser(account.user()))
            + formatTag("client-id", account.clientId());
    QuotaStatus.Usage usage = account.usage();
    samples.addAttribute(
        name, rateName, recent.computeRateSinceAppearance("units " + name, usage.unitCount()));
    double throttleRate =
        recent.computeRateSinceAppearance("throttles " + name, usage.throttleCount());
    double throttleMsRate = recent.computeRateSinceAppearance("time " + name, usage.throttleMs());
    samples.addAttribute(
        name, "throttle-time", throttleRate == 0 ? 0 : throttleMsRate / throttleRate);
  }

  /** Stock's MBeans have user names in percent-encoding. */
  private static String encodeUser(String user) {
    return URLEncoder.encode(user, StandardCharsets.UTF_8).replace("*", "%2A").replace("+", "%20");
  }

  private static String formatTag(String key, @Nullable String value) {
    if (value == null || value.isEmpty()) {
      return "";
    }
    return ","
        + key
        + "="
        + (UNQUOTED_VALUE.matcher(value).matches() ? value : ObjectName.quote(value));
  }
}
