package io.towline.server.status;

import io.towline.controller.ControllerServer;
import io.towline.controller.comparison.NetworkBrokerChannel;
import io.towline.metadata.Broker;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.PeerCapabilities;
import io.towline.node.admin.StatusValues;
import io.towline.protocol.extension.BrokerActivity;
import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.Hotspots;
import io.towline.raft.MonotonicClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A node's view of its own load and, on the active controller, of the cluster's. Thread-safe. */
public final class LoadMonitor {
  private static final int READ_TIMEOUT_MS = 1_000;

  private final NodeComponents node;
  private final NetworkBrokerChannel channel;
  private final ActivityCollector collector;
  private final CachedQuery<BalanceStatus> balance;
  private final CachedQuery<Hotspots> hotspots;

  /** By broker id, the listener to try; it advances after each failure. */
  private final Map<Integer, Integer> listenerIndexes = new ConcurrentHashMap<>();

  private volatile String pageAddress = "";

  public LoadMonitor(NodeComponents node, StatusValues values) {
    this.node = node;
    channel = new NetworkBrokerChannel(node.network(), node.identity().clusterId(), Runnable::run);
    collector =
        new ActivityCollector(
            this::listReportingBrokers, this::readActivity, MonotonicClock::getMs);
    balance =
        new CachedQuery<>(
            Duration.ofSeconds(1), () -> queryBalancer(new Query.Status(), BalanceStatus.class));
    // This query reads every partition.
    hotspots =
        new CachedQuery<>(
            Duration.ofSeconds(10), () -> queryBalancer(new Query.Busiest(), Hotspots.class));
    int nodeId = node.identity().nodeId();
    values.addValue(nodeId, StatusKeys.PAGE_ADDRESS, () -> pageAddress);
    var broker = node.broker();
    if (broker != null) {
      values.addValue(
          nodeId,
          StatusKeys.BROKER_ACTIVITY,
          () -> {
            var _ = broker.getActivityMeter().refreshLags();
            return broker.getActivityMeter().getActivity(pageAddress).encode();
          });
    }
    if (node.controller() != null) {
      values.addValue(
          nodeId,
          StatusKeys.CLUSTER_ACTIVITY,
          () -> collector.refreshSnapshot().cluster().encode());
    }
  }

  public void setPageAddress(String address) {
    pageAddress = address;
  }

  /** Ends the interval over which a broker computes its rates. */
  public void takeSample() {
    var clients = node.network().takeClientTraffic();
    if (node.broker() != null) {
      node.broker().getActivityMeter().takeSample(clients);
    }
  }

  /** Returns this broker's activity. Waits up to {@link #READ_TIMEOUT_MS} for its groups' lag. */
  public Optional<BrokerActivity> readLocalActivity() {
    return Optional.ofNullable(node.broker())
        .map(broker -> {
          broker
              .getActivityMeter()
              .refreshLags()
              .completeOnTimeout(null, READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .join();
          return broker.getActivityMeter().getActivity(pageAddress);
        });
  }

  /**
   * Returns the active controller's status while its balancer is on or partitions move. Otherwise a
   * regular scrape would make it measure every broker for ever.
   */
  public Optional<BalanceStatus> readRunningBalancer() {
    var image = node.publisher().getImage();
    return BalanceStore.isEnabled(image)
            || image.countPartitions(PartitionCondition.REASSIGNING) > 0
        ? balance.readResult().join()
        : Optional.empty();
  }

  /** For the active controller, which then measures the brokers for a while. */
  public ClusterLoad readClusterLoad() {
    ClusterActivity activity = collector.refreshSnapshot().cluster();
    Optional<BalanceStatus> status = balance.readResult().join();
    return new ClusterLoad(
        status.orElse(null),
        status
            .filter(BalanceStatus::isLoadComplete)
            .flatMap(_ -> hotspots.readResult().join())
            .orElse(null),
        activity.isCurrent() ? activity : null);
  }

  /** For the active controller. The values have no names. */
  public Map<Integer, BrokerActivity> readBrokerActivities() {
    return collector.refreshSnapshot().brokers();
  }

  private <T extends Record> CompletableFuture<Optional<T>> queryBalancer(
      Query query, Class<T> type) {
    ControllerServer controller = node.controller();
    return controller == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : controller.queryBalancer(query, type);
  }

  private List<Broker> listReportingBrokers() {
    var image = node.publisher().getImage();
    listenerIndexes.keySet().removeIf(id -> image.getBroker(id) == null);
    return image.getBrokers().stream()
        .filter(broker ->
            !broker.isFenced()
                && PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4))
        .toList();
  }

  private Optional<BrokerActivity> readActivity(Broker broker) {
    Optional<BrokerActivity> activity =
        channel
            .send(
                broker,
                listenerIndexes.getOrDefault(broker.id(), 0),
                StatusValues.buildRequest(broker.id(), StatusKeys.BROKER_ACTIVITY))
            .thenApply(response -> StatusValues.readValue(response).map(BrokerActivity::decode))
            .orTimeout(READ_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> Optional.empty())
            .join();
    if (activity.isEmpty()) {
      listenerIndexes.merge(broker.id(), 1, Integer::sum);
    }
    return activity;
  }
}
