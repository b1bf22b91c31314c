package io.towline.metadata.feature;

import io.towline.protocol.metadata.SupportedFeature;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The features that Towline knows, with the levels that it can replay. */
public enum Feature {
  METADATA("metadata.version", MetadataVersion.MINIMUM.level(), MetadataVersion.LATEST.level()),
  /** Stored in Raft control records, never in the metadata image. */
  KRAFT("kraft.version", 0, 1),
  ELR("eligible.leader.replicas.version", 0, 1),
  GROUP("group.version", 0, 1),
  SHARE("share.version", 0, 2),
  STREAMS("streams.version", 0, 1),
  TRANSACTION("transaction.version", 0, 2);

  /** The features that brokers of release 0.3.0 register as supported, but do not serve. */
  public static final List<Feature> RELEASE_0_4_FEATURES = List.of(SHARE, STREAMS);

  private final String featureName;
  private final short minLevel;
  private final short maxLevel;

  Feature(String featureName, int minLevel, int maxLevel) {
    this.featureName = featureName;
    this.minLevel = (short) minLevel;
    this.maxLevel = (short) maxLevel;
  }

  public static Optional<Feature> findByName(String featureName) {
    return Arrays.stream(values())
        .filter(feature -> feature.featureName.equals(featureName))
        .findFirst();
  }

  /** Returns every feature's range, as a registration lists them. */
  public static List<SupportedFeature> getSupportedRanges() {
    return Arrays.stream(values())
        .map(feature ->
            new SupportedFeature(feature.featureName, feature.minLevel, feature.maxLevel))
        .toList();
  }

  /**
   * Returns the range of {@code featureName} in {@code ranges}; an unlisted one supports only 0.
   */
  public static SupportedFeature findRange(List<SupportedFeature> ranges, String featureName) {
    return ranges.stream()
        .filter(range -> range.name().equals(featureName))
        .findFirst()
        .orElse(new SupportedFeature(featureName, (short) 0, (short) 0));
  }

  public static boolean isSupported(List<SupportedFeature> ranges, String featureName, int level) {
    SupportedFeature range = findRange(ranges, featureName);
    return level >= range.minSupportedVersion() && level <= range.maxSupportedVersion();
  }

  public String featureName() {
    return featureName;
  }

  public short minLevel() {
    return minLevel;
  }

  public short maxLevel() {
    return maxLevel;
  }

  /** Returns stock's initial level for a cluster that is formatted at {@code version}. */
  public short getDefaultLevel(MetadataVersion version) {
    int level =
        switch (this) {
          case METADATA -> version.level();
          case KRAFT -> 0;
          case ELR -> version.isAtLeast(MetadataVersion.V4_1_IV0) ? 1 : 0;
          case GROUP -> version.isAtLeast(MetadataVersion.V4_0_IV0) ? 1 : 0;
          case SHARE ->
              version.isAtLeast(MetadataVersion.V4_4_IV0)
                  ? 2
                  : version.isAtLeast(MetadataVersion.V4_2_IV0) ? 1 : 0;
          case STREAMS -> version.isAtLeast(MetadataVersion.V4_2_IV1) ? 1 : 0;
          case TRANSACTION -> version.isAtLeast(MetadataVersion.V4_0_IV2) ? 2 : 0;
        };
    return (short) level;
  }

  /** Returns the lowest {@code metadata.version} at which this feature may have {@code level}. */
  public MetadataVersion getRequiredMetadataVersion(int level) {
    return this == ELR && level > 0 ? MetadataVersion.V4_0_IV1 : MetadataVersion.MINIMUM;
  }
}
