package io.towline.controller.balance;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.IncarnationIds;

/** What the failure detector knows about a broker. */
public interface BrokerSignals {
  boolean isSuspected(int brokerId);

  /** Returns whether the broker reports a slow disk, or threads that wait for a processor. */
  boolean isOverloaded(int brokerId);

  /** Returns whether it serves a client that can lose records when a leader moves. */
  boolean isExempt(int brokerId);

  /**
   * Returns whether balancing may take no leadership from {@code brokerId}. A stock broker reports
   * no clients and cannot hand over, so it counts as exempt unless a command started the run.
   */
  default boolean keepsLeaderships(MetadataView image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return isExempt(brokerId)
        || (broker != null
            && !IncarnationIds.isFromTowline(broker.incarnationId())
            && BalanceStore.getRun(image) != BalanceStore.Run.COMMAND);
  }
}
