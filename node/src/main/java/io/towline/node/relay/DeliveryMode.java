package io.towline.node.relay;

import io.towline.metadata.Cluster;
import io.towline.protocol.extension.RelayLevel;
import java.util.Arrays;
import java.util.Locale;

/** The values of {@link RelaySettings#DELIVERY}. */
public enum DeliveryMode {
  /** {@link #DIRECT} in a small cluster, otherwise {@link #TREE}. */
  AUTO,
  DIRECT,
  FOLLOWERS,
  /** Falls back to {@link #FOLLOWERS} for a broker that has no relay. */
  TREE;

  /** Returns the level of a broker in this mode whose roles and listeners allow it to relay. */
  public RelayLevel getRelayLevel() {
    return switch (this) {
      case AUTO -> RelayLevel.LARGE_CLUSTER;
      case TREE -> RelayLevel.ALWAYS;
      case DIRECT, FOLLOWERS -> RelayLevel.NONE;
    };
  }

  /** Stock brokers count toward the cluster's size, because they share the leader's link. */
  public boolean usesRelays(Cluster cluster) {
    return switch (this) {
      case AUTO -> cluster.brokers().size() >= RelayTopology.MIN_AUTO_BROKER_COUNT;
      case DIRECT -> false;
      case FOLLOWERS, TREE -> true;
    };
  }

  static DeliveryMode parse(String text) {
    return Arrays.stream(values())
        .filter(mode -> mode.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "expected one of " + Arrays.toString(values()).toLowerCase(Locale.ROOT)));
  }
}
