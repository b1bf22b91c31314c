package io.towline.node;

import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Registers and reads each node's {@link PeerVersion}, as the feature {@code towline.peer.version}.
 * Its range starts at 0 and it is never finalized, so every controller accepts it.
 *
 * <p>A registration describes the latest process that registered. After a rollback, the node runs
 * an earlier version until its new registration commits. Controllers register only from {@code
 * metadata.version} 15. See journal/decisions/controller/peer-version.md.
 */
public final class PeerCapabilities {
  private static final SupportedFeature FEATURE =
      new SupportedFeature("towline.peer.version", (short) 0, PeerVersion.CURRENT.level());
  private static final List<PeerVersion> VERSIONS = List.of(PeerVersion.values());

  private PeerCapabilities() {}

  /** Returns the features that a broker of this release registers. */
  public static List<SupportedFeature> listBrokerFeatures() {
    return appendFeature(LeaderHandover.appendFeature(Feature.getSupportedRanges()));
  }

  /** Returns the features that a controller with {@code suspicionTimeoutMs} registers. */
  public static List<SupportedFeature> listControllerFeatures(int suspicionTimeoutMs) {
    return appendFeature(LongLeases.listControllerFeatures(suspicionTimeoutMs));
  }

  /** Returns the feature by which a controller's ApiVersions response confirms its version. */
  public static ApiVersionsResponse.SupportedFeature getHandshakeFeature() {
    return new ApiVersionsResponse.SupportedFeature(
        FEATURE.name(), FEATURE.minSupportedVersion(), FEATURE.maxSupportedVersion());
  }

  /**
   * Returns whether {@code handshake} is from a controller of release 0.4.0 or later. Only a
   * connection with an {@link EpochFence} gets that confirmation.
   */
  public static boolean isVersionConfirmed(ApiVersionsResponse handshake) {
    return handshake.supportedFeatures().stream()
        .anyMatch(feature -> feature.name().equals(FEATURE.name()));
  }

  public static PeerVersion getBrokerVersion(Broker broker) {
    return decodeVersion(broker.incarnationId(), broker.features());
  }

  public static PeerVersion getBrokerVersion(Cluster cluster, int brokerId) {
    Broker broker = cluster.brokers().get(brokerId);
    return broker == null ? PeerVersion.STOCK_OR_UNKNOWN : getBrokerVersion(broker);
  }

  public static PeerVersion getControllerVersion(Cluster cluster, int controllerId) {
    RegisterControllerRecord controller = cluster.controllers().get(controllerId);
    return controller == null
        ? PeerVersion.STOCK_OR_UNKNOWN
        : decodeVersion(controller.incarnationId(), controller.features());
  }

  /** Returns whether {@code voterIds} is not empty, and each has {@code minVersion} or later. */
  public static boolean areAllVotersAtLeast(
      Cluster cluster, Collection<Integer> voterIds, PeerVersion minVersion) {
    return !voterIds.isEmpty()
        && voterIds.stream()
            .allMatch(id -> getControllerVersion(cluster, id).isAtLeast(minVersion));
  }

  /**
   * Like {@link #areAllVotersAtLeast} for the registered controllers, which omit a voter that has
   * never registered and include a removed one until it is unregistered.
   */
  public static boolean areAllControllersAtLeast(Cluster cluster, PeerVersion minVersion) {
    return areAllVotersAtLeast(
        cluster,
        cluster.controllers().streamValues().map(RegisterControllerRecord::controllerId).toList(),
        minVersion);
  }

  private static List<SupportedFeature> appendFeature(List<SupportedFeature> features) {
    return Stream.concat(features.stream(), Stream.of(FEATURE)).toList();
  }

  /** A later release's level counts as {@link PeerVersion#CURRENT}. */
  private static PeerVersion decodeVersion(Uuid incarnationId, List<SupportedFeature> features) {
    if (!IncarnationIds.isFromTowline(incarnationId)) {
      return PeerVersion.STOCK_OR_UNKNOWN;
    }
    short level = Feature.findRange(features, FEATURE.name()).maxSupportedVersion();
    return VERSIONS.get(
        Math.clamp(level, PeerVersion.RELEASE_0_3.level(), PeerVersion.CURRENT.level()));
  }
}
