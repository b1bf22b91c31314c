package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;

/**
 * What a node implements beyond stock's behavior. Each version includes the earlier ones. A release
 * adds a version when its peers must know of a new behavior before they rely on it.
 */
public enum PeerVersion {
  /** A stock node, or one without a registration. */
  STOCK_OR_UNKNOWN(0),

  /** Release 0.3.0, which registers no version. */
  RELEASE_0_3(1),

  RELEASE_0_4(2);

  public static final PeerVersion CURRENT = RELEASE_0_4;

  private static final List<PeerVersion> VERSIONS = List.of(values());

  private final short level;

  PeerVersion(int level) {
    this.level = (short) level;
  }

  /** Returns the version of a registration. A later release's counts as {@link #CURRENT}. */
  public static PeerVersion decode(Uuid incarnationId, List<SupportedFeature> features) {
    if (!IncarnationIds.isFromTowline(incarnationId)) {
      return STOCK_OR_UNKNOWN;
    }
    short level = PeerFeature.PEER_VERSION.findLevel(features);
    return VERSIONS.get(Math.clamp(level, RELEASE_0_3.level, CURRENT.level));
  }

  public boolean isAtLeast(PeerVersion minVersion) {
    return level >= minVersion.level;
  }

  /** Returns the maximum of the registered feature's range. */
  short level() {
    return level;
  }
}
