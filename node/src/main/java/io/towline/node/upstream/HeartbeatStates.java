package io.towline.node.upstream;

import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells the heartbeats that a relay may carry from those that change a broker's state. */
public final class HeartbeatStates {
  private HeartbeatStates() {}

  /** Returns whether {@code next} only repeats {@code previous}, apart from its applied offset. */
  public static boolean isRenewal(
      @Nullable BrokerHeartbeatRequest previous, BrokerHeartbeatRequest next) {
    return previous != null
        && !previous.wantFence()
        && !previous.wantShutDown()
        && !next.wantFence()
        && !next.wantShutDown()
        && previous.brokerEpoch() == next.brokerEpoch()
        && previous.offlineLogDirs().equals(next.offlineLogDirs())
        && Objects.equals(previous.cordonedLogDirs(), next.cordonedLogDirs());
  }
}
