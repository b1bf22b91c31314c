package io.towline.server.status;

import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.Hotspots;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the active controller has measured. A part is null until it is measured, and if that
 * controller is stock or older than release 0.4.0.
 */
public record ClusterLoad(
    @Nullable BalanceStatus balance,
    @Nullable Hotspots hotspots,
    @Nullable ClusterActivity activity) {
  public static final ClusterLoad UNKNOWN = new ClusterLoad(null, null, null);

  /** Returns this load without the names of topics, clients and groups. */
  public ClusterLoad withoutNames() {
    return new ClusterLoad(
        balance == null
            ? null
            : new BalanceStatus(
                balance.isEnabled(),
                balance.activity(),
                balance.isLoadComplete(),
                balance.detail(),
                balance.progress(),
                balance.blockedCounts(),
                Map.of(),
                balance.brokers(),
                List.of()),
        null,
        activity == null
            ? null
            : new ClusterActivity(
                activity.isCurrent(),
                activity.brokerCount(),
                activity.producedByteRate(),
                activity.consumedByteRate(),
                List.of(),
                List.of(),
                activity.copies().stream().map(copy -> copy.withPartition("")).toList()));
  }
}
