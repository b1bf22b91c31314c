package io.towline.protocol.extension.balance;

/** What a plan may do with a broker. */
public enum BrokerRole {
  /** It gives and receives replicas and leaderships. */
  AVAILABLE,
  /** It keeps its replicas and receives none, because it is stopped, suspected or cordoned. */
  UNAVAILABLE,
  /** Its replicas move to other brokers. */
  DRAINING,
  /** It has been absent for too long, so its replicas are rebuilt within its rack. */
  LOST;

  public boolean isEvacuated() {
    return this == DRAINING || this == LOST;
  }
}
