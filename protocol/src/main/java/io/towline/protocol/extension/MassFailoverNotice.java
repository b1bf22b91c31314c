package io.towline.protocol.extension;

import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;

/**
 * A heartbeat response to a broker of {@link PeerVersion#RELEASE_0_4} or later. Bit 15 of its
 * {@code throttleTimeMs} says that the controller is replacing the leaders of many failed brokers.
 * The broker then names its busy partitions with {@link ReservedValues#FAILOVER_PARTITION_EPOCH}.
 *
 * @param response the response without that bit
 */
public record MassFailoverNotice(BrokerHeartbeatResponse response, boolean isInProgress) {
  private static final int BIT = 1 << 15;

  public static MassFailoverNotice decode(BrokerHeartbeatResponse response) {
    boolean isInProgress = (response.throttleTimeMs() & BIT) != 0;
    return new MassFailoverNotice(isInProgress ? toggleBit(response) : response, isInProgress);
  }

  public BrokerHeartbeatResponse encode() {
    return isInProgress ? toggleBit(response) : response;
  }

  private static BrokerHeartbeatResponse toggleBit(BrokerHeartbeatResponse response) {
    return new BrokerHeartbeatResponseBuilder(response)
        .setThrottleTimeMs(response.throttleTimeMs() ^ BIT)
        .build();
  }
}
