package io.towline.protocol.extension;

import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.stream.Stream;

/**
 * When a broker joins the relay tree. Its ordinal is the maximum of the registered feature {@code
 * towline.relay}, which is never finalized.
 */
public enum RelayLevel {
  NONE,
  LARGE_CLUSTER,
  ALWAYS;

  private static final String FEATURE_NAME = "towline.relay";
  private static final List<RelayLevel> LEVELS = List.of(values());

  public List<SupportedFeature> appendTo(List<SupportedFeature> features) {
    var feature = new SupportedFeature(FEATURE_NAME, (short) 0, (short) LEVELS.indexOf(this));
    return this == NONE ? features : Stream.concat(features.stream(), Stream.of(feature)).toList();
  }

  /** A level that this release does not know counts as {@link #NONE}. */
  public static RelayLevel read(List<SupportedFeature> features) {
    for (SupportedFeature feature : features) {
      int index = feature.maxSupportedVersion();
      if (feature.name().equals(FEATURE_NAME) && index >= 0 && index < LEVELS.size()) {
        return LEVELS.get(index);
      }
    }
    return NONE;
  }
}
