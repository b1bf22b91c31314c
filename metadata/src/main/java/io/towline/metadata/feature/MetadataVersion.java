package io.towline.metadata.feature;

import java.util.List;

/** A level of the {@code metadata.version} feature, which gates record types and versions. */
public enum MetadataVersion {
  V3_3_IV3(true),
  V3_4_IV0(true),
  V3_5_IV0(false),
  V3_5_IV1(false),
  V3_5_IV2(true),
  V3_6_IV0(false),
  V3_6_IV1(true),
  V3_6_IV2(true),
  V3_7_IV0(true),
  V3_7_IV1(false),
  V3_7_IV2(true),
  V3_7_IV3(false),
  V3_7_IV4(false),
  V3_8_IV0(false),
  V3_9_IV0(false),
  V4_0_IV0(false),
  V4_0_IV1(true),
  V4_0_IV2(false),
  V4_0_IV3(false),
  V4_1_IV0(false),
  V4_1_IV1(false),
  V4_2_IV0(false),
  V4_2_IV1(false),
  V4_3_IV0(true),
  V4_4_IV0(false),
  V4_4_IV1(true),
  V4_4_IV2(true);

  public static final MetadataVersion MINIMUM = V3_3_IV3;
  public static final MetadataVersion LATEST = V4_4_IV2;

  private static final int MINIMUM_LEVEL = 7;
  private static final List<MetadataVersion> ALL = List.of(values());

  private final boolean changesFormat;

  MetadataVersion(boolean changesFormat) {
    this.changesFormat = changesFormat;
  }

  /** Returns the version of {@code level}, or throws {@link IllegalArgumentException}. */
  public static MetadataVersion fromLevel(int level) {
    if (level < MINIMUM.level() || level > LATEST.level()) {
      throw new IllegalArgumentException(
          "metadata.version level %d is outside the supported range %d to %d"
              .formatted(level, MINIMUM.level(), LATEST.level()));
    }
    return ALL.get(level - MINIMUM_LEVEL);
  }

  /**
   * Parses {@code 3.7-IV2}, or a release such as {@code 3.7} or {@code 3.7.1}, which selects its
   * last version.
   *
   * @throws IllegalArgumentException if no supported version matches
   */
  public static MetadataVersion parse(String text) {
    String releasePrefix = text.replaceFirst("^(\\d+\\.\\d+)\\.\\d+$", "$1") + "-";
    return ALL.reversed().stream()
        .filter(version ->
            version.toString().equals(text) || version.toString().startsWith(releasePrefix))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "Unknown metadata.version '%s': expected %s to %s"
                    .formatted(text, MINIMUM, LATEST)));
  }

  @SuppressWarnings("EnumOrdinal") // Levels are consecutive.
  public short level() {
    return (short) (MINIMUM_LEVEL + ordinal());
  }

  public boolean isAtLeast(MetadataVersion other) {
    return compareTo(other) >= 0;
  }

  /** Returns whether a downgrade to {@code target} would leave a level that changed the format. */
  public boolean losesMetadataOnDowngradeTo(MetadataVersion target) {
    return ALL.stream()
        .anyMatch(
            version -> version.changesFormat && isAtLeast(version) && !target.isAtLeast(version));
  }

  public boolean supportsScram() {
    return isAtLeast(V3_5_IV2);
  }

  public boolean bumpsLeaderEpochOnIsrShrink() {
    return !isAtLeast(V3_6_IV0);
  }

  public boolean supportsTransactions() {
    return isAtLeast(V3_6_IV1);
  }

  public boolean supportsDelegationTokens() {
    return isAtLeast(V3_6_IV2);
  }

  public boolean supportsControllerRegistration() {
    return isAtLeast(V3_7_IV0);
  }

  public boolean supportsDirectoryAssignment() {
    return isAtLeast(V3_7_IV2);
  }

  /** Returns whether records can hold ELR fields. {@link Feature#ELR} decides if they are used. */
  public boolean supportsElrFields() {
    return isAtLeast(V4_0_IV1);
  }

  public boolean supportsCordonedDirectories() {
    return isAtLeast(V4_3_IV0);
  }

  public boolean supportsCidrAcls() {
    return isAtLeast(V4_4_IV1);
  }

  public boolean supportsControllerUnregistration() {
    return isAtLeast(V4_4_IV2);
  }

  /** Returns the name that Kafka's tools show, such as {@code 4.4-IV2}. */
  @Override
  public String toString() {
    return name().substring(1).replaceFirst("_", ".").replace('_', '-');
  }
}
