package io.towline.broker.partition;

import io.towline.metadata.MetadataImage;

/**
 * Paces the exchanges that a broker has with each of its peers although nothing changes, so that
 * their total rate does not grow with the cluster. See
 * journal/decisions/replication/idle-traffic.md.
 */
public final class IdleTraffic {
  private static final int INTERVAL_PER_BROKER_MS = 15;

  /** A leader ends any poll after 30 s. */
  private static final int MAX_INTERVAL_MS = 20_000;

  private IdleTraffic() {}

  /** Returns the least time between two such exchanges with one peer. */
  public static int getIntervalMs(MetadataImage image) {
    return Math.min(MAX_INTERVAL_MS, INTERVAL_PER_BROKER_MS * image.cluster().brokers().size());
  }
}
