package io.towline.metadata.feature;

import io.towline.metadata.ConfigResource;
import io.towline.protocol.acl.AclOperation;
import java.util.Arrays;
import java.util.List;

/** The stock releases that can be swapped and rolled back to, and the values that each lacks. */
public enum StockRelease {
  V3_9("3.9", MetadataVersion.V3_9_IV0),
  V4_0("4.0", MetadataVersion.V4_0_IV3),
  V4_4("4.4", MetadataVersion.V4_4_IV2);

  private final String label;
  private final MetadataVersion maxVersion;

  StockRelease(String label, MetadataVersion maxVersion) {
    this.label = label;
    this.maxVersion = maxVersion;
  }

  /**
   * Parses {@code 4.0} or {@code 4.0.2}.
   *
   * @throws IllegalArgumentException if no supported release matches
   */
  public static StockRelease parse(String text) {
    return Arrays.stream(values())
        .filter(release -> (text + ".").startsWith(release.label + "."))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "Unknown release '%s': expected one of %s".formatted(text, List.of(values()))));
  }

  /** Returns the releases that can run {@code version}, oldest first. */
  public static List<StockRelease> listSupporting(MetadataVersion version) {
    return Arrays.stream(values())
        .filter(release -> release.maxVersion.isAtLeast(version))
        .toList();
  }

  public MetadataVersion getMaxVersion() {
    return maxVersion;
  }

  public int getMaxLevel(Feature feature) {
    return switch (feature) {
      case METADATA -> maxVersion.level();
      case KRAFT -> feature.maxLevel();
      case ELR, GROUP, TRANSACTION -> this == V3_9 ? 0 : feature.maxLevel();
      case SHARE, STREAMS -> this == V4_4 ? feature.maxLevel() : 0;
    };
  }

  /** Returns false if this release replaces the config resource type with UNKNOWN. */
  public boolean hasResourceType(byte type) {
    return this != V3_9 || type != ConfigResource.GROUP;
  }

  /** Returns false if this release replaces the ACL operation with UNKNOWN. */
  public boolean hasOperation(byte operation) {
    return this == V4_4 || operation != AclOperation.TWO_PHASE_COMMIT.code();
  }

  @Override
  public String toString() {
    return label;
  }
}
