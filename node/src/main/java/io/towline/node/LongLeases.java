package io.towline.node;

import io.towline.metadata.Cluster;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.stream.Stream;

/**
 * The feature in the registration of a controller that suspects no broker, under which a {@link
 * LeadershipLease} lasts as long as under stock. The feature is never finalized.
 */
public final class LongLeases {
  private static final SupportedFeature FEATURE =
      new SupportedFeature("towline.long.leases", (short) 0, (short) 1);

  private LongLeases() {}

  /** Returns the features that a controller with {@code suspicionTimeoutMs} registers. */
  public static List<SupportedFeature> listControllerFeatures(int suspicionTimeoutMs) {
    return suspicionTimeoutMs > 0
        ? Feature.getSupportedRanges()
        : Stream.concat(Feature.getSupportedRanges().stream(), Stream.of(FEATURE)).toList();
  }

  public static boolean isRegisteredIn(Cluster cluster) {
    return cluster
        .controllers()
        .streamValues()
        .anyMatch(controller ->
            Feature.isSupported(
                controller.features(), FEATURE.name(), FEATURE.maxSupportedVersion()));
  }
}
