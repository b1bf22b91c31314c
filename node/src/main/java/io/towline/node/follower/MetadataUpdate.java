package io.towline.node.follower;

import io.towline.metadata.MetadataImage;

/**
 * The committed metadata after one delivery from the log.
 *
 * @param image the latest state outside a transaction
 * @param timestampMs the time at which the leader appended the last replayed batch
 * @param isCaughtUp whether replay has reached the high watermark at least once since start-up,
 *     with the bootstrap records in {@code image}
 */
public record MetadataUpdate(MetadataImage image, long timestampMs, boolean isCaughtUp) {
  public static final MetadataUpdate NONE = new MetadataUpdate(MetadataImage.EMPTY, 0, false);
}
