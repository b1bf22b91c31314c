package io.towline.server.inspect;

import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.Hotspots;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.client.StatusValueReader;
import io.towline.server.status.ClusterLoad;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads the {@link ClusterLoad} for {@code towline status}, which also works without one. */
final class LoadReader {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The query for hotspots reads every partition. */
  private static final long HOTSPOT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final QuorumClient quorum;
  private final BalanceClient balancer;
  private @Nullable Hotspots hotspots;
  private long hotspotNanos;

  LoadReader(QuorumClient quorum) {
    this.quorum = quorum;
    balancer = new BalanceClient(quorum, Duration.ZERO);
  }

  /** Waits up to {@code timeout} for the measurements that its first request starts. */
  ClusterLoad readLoad(QuorumClient.Leader leader, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    try {
      while (true) {
        String text =
            new StatusValueReader(quorum.getClient())
                .readValue(leader.address(), leader.id(), StatusKeys.CLUSTER_ACTIVITY)
                .join();
        if (text.isEmpty()) {
          return ClusterLoad.UNKNOWN;
        }
        ClusterActivity activity = ClusterActivity.decode(text);
        BalanceStatus balance = balancer.getStatus();
        if ((activity.isCurrent() && balance.isLoadComplete())
            || System.nanoTime() - startNanos >= timeout.toNanos()) {
          return new ClusterLoad(
              balance,
              balance.isLoadComplete() ? readHotspots() : null,
              activity.isCurrent() ? activity : null);
        }
        Retry.sleep(POLL_INTERVAL);
      }
    } catch (RequestException | BalanceClient.RefusalException _) {
      return ClusterLoad.UNKNOWN;
    }
  }

  private Hotspots readHotspots() throws IOException {
    if (hotspots == null || System.nanoTime() - hotspotNanos >= HOTSPOT_INTERVAL_NANOS) {
      hotspots = balancer.getHotspots();
      hotspotNanos = System.nanoTime();
    }
    return hotspots;
  }
}
