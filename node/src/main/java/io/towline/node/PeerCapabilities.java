package io.towline.node;

import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataView;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.PeerFeature;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Registers and reads each node's {@link PeerVersion} and other {@link PeerFeature}s.
 *
 * <p>A registration describes the latest process that registered. After a rollback, the node runs
 * an earlier version until its new registration commits. Controllers register only from {@code
 * metadata.version} 15. See journal/decisions/controller/peer-version.md.
 */
public final class PeerCapabilities {
  static final long DEFAULT_SESSION_TIMEOUT_MS = 9_000;
  private static final SupportedFeature FEATURE = PeerFeature.PEER_VERSION.getRange();

  private PeerCapabilities() {}

  /** Returns the features that a broker of this release registers. */
  public static List<SupportedFeature> listBrokerFeatures() {
    return PeerFeature.PEER_VERSION.appendTo(
        PeerFeature.LEADER_HANDOVER.appendTo(Feature.getSupportedRanges()));
  }

  /** Returns the features that a controller with {@code suspicionTimeoutMs} registers. */
  public static List<SupportedFeature> listControllerFeatures(int suspicionTimeoutMs) {
    List<SupportedFeature> features =
        PeerFeature.LEADER_HANDOVER.appendTo(Feature.getSupportedRanges());
    return PeerFeature.PEER_VERSION.appendTo(
        suspicionTimeoutMs > 0 ? features : PeerFeature.LONG_LEASES.appendTo(features));
  }

  /**
   * Returns a controller's {@code features} with its session timeout, if that is above the default.
   */
  public static List<SupportedFeature> appendSessionTimeout(
      List<SupportedFeature> features, long timeoutMs) {
    return timeoutMs > DEFAULT_SESSION_TIMEOUT_MS
        ? PeerFeature.SESSION_TIMEOUT.appendTo(features, Math.ceilDiv(timeoutMs, 1_000))
        : features;
  }

  /** Returns the longest session timeout of a registered controller, and the default at least. */
  public static long getSessionTimeoutMs(Cluster cluster) {
    return cluster
        .controllers()
        .streamValues()
        .mapToLong(
            controller -> 1_000L * PeerFeature.SESSION_TIMEOUT.findLevel(controller.features()))
        .reduce(DEFAULT_SESSION_TIMEOUT_MS, Math::max);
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
    return PeerVersion.decode(broker.incarnationId(), broker.features());
  }

  public static PeerVersion getBrokerVersion(Cluster cluster, int brokerId) {
    Broker broker = cluster.brokers().get(brokerId);
    return broker == null ? PeerVersion.STOCK_OR_UNKNOWN : getBrokerVersion(broker);
  }

  public static PeerVersion getControllerVersion(Cluster cluster, int controllerId) {
    RegisterControllerRecord controller = cluster.controllers().get(controllerId);
    return controller == null
        ? PeerVersion.STOCK_OR_UNKNOWN
        : PeerVersion.decode(controller.incarnationId(), controller.features());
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

  /** Returns whether a registered controller has {@link PeerFeature#LONG_LEASES}. */
  public static boolean hasLongLeases(Cluster cluster) {
    return cluster
        .controllers()
        .streamValues()
        .anyMatch(controller -> PeerFeature.LONG_LEASES.isRegisteredIn(controller.features()));
  }

  /** Returns whether {@code broker} has {@link PeerFeature#LEADER_HANDOVER}. */
  public static boolean supportsHandover(Broker broker) {
    return PeerFeature.LEADER_HANDOVER.isRegisteredIn(broker.features());
  }

  /** Returns whether {@code broker} has level 2 of {@link PeerFeature#LEADER_HANDOVER}. */
  public static boolean supportsHandoverRequests(Broker broker) {
    return PeerFeature.LEADER_HANDOVER.findLevel(broker.features()) >= 2;
  }

  /**
   * Returns whether controllers are registered, and all have {@link PeerFeature#LEADER_HANDOVER}.
   */
  public static boolean hasOnlyHandoverControllers(Cluster cluster) {
    return cluster.controllers().streamValues().findAny().isPresent()
        && cluster
            .controllers()
            .streamValues()
            .allMatch(
                controller -> PeerFeature.LEADER_HANDOVER.isRegisteredIn(controller.features()));
  }

  /** Returns false below metadata.version 15, where no controller registers. */
  public static boolean hasOnlyTowlineControllers(Cluster cluster) {
    return cluster.hasOnlyControllersMatching(IncarnationIds::isFromTowline);
  }

  /** Returns the registered brokers, fenced or not, whose latest process is not Towline. */
  public static List<Integer> listStockBrokerIds(MetadataView metadata) {
    return listBrokerIds(metadata, PeerVersion.STOCK_OR_UNKNOWN);
  }

  /** Returns the registered brokers, fenced or not, whose latest process is Towline 0.3.0. */
  public static List<Integer> listRelease03BrokerIds(MetadataView metadata) {
    return listBrokerIds(metadata, PeerVersion.RELEASE_0_3);
  }

  private static List<Integer> listBrokerIds(MetadataView metadata, PeerVersion version) {
    var ids = new ArrayList<Integer>();
    for (Broker broker : metadata.getBrokers()) {
      if (getBrokerVersion(broker) == version) {
        ids.add(broker.id());
      }
    }
    return ids;
  }
}
