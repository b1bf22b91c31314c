package io.towline.node;

import io.towline.metadata.Broker;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.stream.Stream;

/**
 * The feature in the registration of a broker that itself completes a reassignment which removes it
 * as leader, by an AlterPartition. The feature is never finalized, so other controllers ignore it.
 */
public final class LeaderHandover {
  private static final SupportedFeature FEATURE =
      new SupportedFeature("towline.leader.handover", (short) 0, (short) 1);

  private LeaderHandover() {}

  public static List<SupportedFeature> appendFeature(List<SupportedFeature> features) {
    return Stream.concat(features.stream(), Stream.of(FEATURE)).toList();
  }

  public static boolean isSupportedBy(Broker broker) {
    return Feature.isSupported(broker.features(), FEATURE.name(), FEATURE.maxSupportedVersion());
  }
}
