package io.towline.broker.lifecycle;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.node.IncarnationIds;
import java.util.List;

/**
 * Keeps a new Towline broker out of a cluster of stock brokers, whose partitions can hold
 * transactions. It runs before the registration, because controllers assign replicas even to a
 * broker that stays fenced. See journal/stock-broker-safety.md.
 */
public final class StockBrokerCheck {
  private StockBrokerCheck() {}

  /**
   * Throws unless {@code brokerId} may register. A registered Towline broker may always restart,
   * because it can hold the only copy of a partition.
   */
  public static void requireAdmission(MetadataImage image, int brokerId)
      throws BrokerStartException {
    Broker previous = image.getBroker(brokerId);
    List<Integer> stockIds = IncarnationIds.listStockBrokerIds(image);
    if (!stockIds.isEmpty() && (previous == null || stockIds.contains(brokerId))) {
      throw new BrokerStartException(
          ("Broker %d cannot join a cluster with the stock brokers %s, because Towline brokers do not support transactions."
                  + " Run stock Kafka on this node, or unregister those brokers if they are permanently removed.")
              .formatted(brokerId, stockIds));
    }
  }
}
