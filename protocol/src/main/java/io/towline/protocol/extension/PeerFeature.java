package io.towline.protocol.extension;

import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.stream.Stream;

/**
 * The features that only Towline nodes register. Each range starts at 0 and no such feature is ever
 * finalized, so every controller accepts them.
 */
public enum PeerFeature {
  /** Its maximum is the level of the node's {@link PeerVersion}. */
  PEER_VERSION("towline.peer.version", PeerVersion.CURRENT.level()),
  /**
   * The broker itself completes a reassignment that removes it as leader, by an AlterPartition.
   * From level 2, it also answers a handover request with a {@link HandoverApproval}. A controller
   * with level 2 makes such requests, and lets a leader mark its {@code acks=1} backlog.
   */
  LEADER_HANDOVER("towline.leader.handover", 2),
  /** The controller suspects no broker, so a lease lasts as long as under stock. */
  LONG_LEASES("towline.long.leases", 1),

  /** Its maximum is the controller's {@code broker.session.timeout.ms} in seconds. */
  SESSION_TIMEOUT("towline.session.timeout", Short.MAX_VALUE);

  private final String featureName;
  private final short maxLevel;

  PeerFeature(String featureName, int maxLevel) {
    this.featureName = featureName;
    this.maxLevel = (short) maxLevel;
  }

  public SupportedFeature getRange() {
    return new SupportedFeature(featureName, (short) 0, maxLevel);
  }

  public List<SupportedFeature> appendTo(List<SupportedFeature> features) {
    return appendTo(features, maxLevel);
  }

  /** Like {@link #appendTo(List)}, with the maximum {@code level} if that is in the range. */
  public List<SupportedFeature> appendTo(List<SupportedFeature> features, long level) {
    var range = new SupportedFeature(featureName, (short) 0, (short) Math.min(level, maxLevel));
    return Stream.concat(features.stream(), Stream.of(range)).toList();
  }

  /** Returns this feature's maximum level in {@code features}, or 0 if it is absent. */
  public short findLevel(List<SupportedFeature> features) {
    for (SupportedFeature feature : features) {
      if (feature.name().equals(featureName)) {
        return feature.maxSupportedVersion();
      }
    }
    return 0;
  }

  public boolean isRegisteredIn(List<SupportedFeature> features) {
    return findLevel(features) > 0;
  }
}
