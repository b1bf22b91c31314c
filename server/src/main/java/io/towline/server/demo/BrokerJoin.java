package io.towline.server.demo;

import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.server.client.BalanceClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.local.ClusterLayout;
import io.towline.server.local.LocalCluster;
import io.towline.server.text.BalanceText;
import io.towline.server.text.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Starts one more broker, and shows how the balancer gives it replicas without a command. */
record BrokerJoin(LocalCluster cluster, BalanceClient balancer, Consumer<String> printer) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  void addBroker(int brokerId) throws IOException {
    printer.accept("Starting broker %d in %s".formatted(brokerId, ClusterLayout.getRack(brokerId)));
    cluster.startNode(brokerId);
    BalanceStatus status =
        Retry.runUntilSuccess(ShipmentStream.TIMEOUT, () -> requireShare(brokerId));
    printer.accept("Broker %d has taken its share of its rack:".formatted(brokerId));
    for (BalanceStatus.Broker broker : status.brokers()) {
      printer.accept(
          "  broker %d in %s has %s and leads %d"
              .formatted(
                  broker.id(),
                  ClusterLayout.getRack(broker.id()),
                  Units.formatCount(broker.usage().replicaCount(), "replica"),
                  broker.usage().leaderCount()));
    }
  }

  private BalanceStatus requireShare(int brokerId) throws IOException {
    Retry.sleep(POLL_INTERVAL);
    BalanceStatus status = balancer.getStatus();
    if (status.activity() == BalanceStatus.Activity.MOVING) {
      printer.accept("  " + BalanceText.formatProgress(status.progress()));
    }
    if (status.activity() != BalanceStatus.Activity.IDLE
        || status.brokers().stream()
            .noneMatch(broker -> broker.id() == brokerId && broker.usage().replicaCount() > 0)) {
      throw new RequestException(
          "Broker %d has not received its share. The balancer is %s."
              .formatted(brokerId, BalanceText.formatName(status.activity())));
    }
    return status;
  }
}
