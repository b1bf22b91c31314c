package io.towline.metadata.log;

import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The records that formatting stores and that the first leader of a new cluster appends. */
public final class BootstrapRecords {
  private BootstrapRecords() {}

  /**
   * Returns {@code metadata.version}, the other non-zero features by name, and the credentials.
   *
   * @param featureLevels levels by feature name that replace the defaults of {@code version};
   *     {@code kraft.version} is checked but yields no record
   * @throws IllegalArgumentException with a message for the user
   */
  public static List<MetadataRecord> create(
      MetadataVersion version,
      Map<String, Short> featureLevels,
      List<UserScramCredentialRecord> credentials) {
    SortedMap<String, Short> levels = new TreeMap<>();
    for (Feature feature : Feature.values()) {
      levels.put(feature.featureName(), feature.getDefaultLevel(version));
    }
    featureLevels.forEach((name, level) -> checkLevel(name, level, version));
    levels.putAll(featureLevels);
    levels.remove(Feature.KRAFT.featureName());
    levels.remove(Feature.METADATA.featureName());
    if (!credentials.isEmpty() && !version.supportsScram()) {
      throw new IllegalArgumentException(
          "SCRAM credentials need metadata.version %s or later, not %s"
              .formatted(MetadataVersion.V3_5_IV2, version));
    }
    List<MetadataRecord> records = new ArrayList<>();
    records.add(new FeatureLevelRecord(Feature.METADATA.featureName(), version.level()));
    levels.values().removeIf(level -> level == 0);
    levels.forEach((name, level) -> records.add(new FeatureLevelRecord(name, level)));
    records.addAll(credentials);
    return records;
  }

  /** Returns the records of stored bootstrap batches; without any, the latest version alone. */
  public static List<MetadataRecord> read(ByteBuffer batches) {
    List<MetadataRecord> records = RecordFraming.readBatches(batches);
    return records.isEmpty()
        ? List.of(
            new FeatureLevelRecord(Feature.METADATA.featureName(), MetadataVersion.LATEST.level()))
        : records;
  }

  private static void checkLevel(String name, short level, MetadataVersion version) {
    Feature feature =
        Feature.findByName(name)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "Unknown feature '%s': expected one of %s"
                        .formatted(
                            name,
                            Arrays.stream(Feature.values()).map(Feature::featureName).toList())));
    if (level < feature.minLevel() || level > feature.maxLevel()) {
      throw new IllegalArgumentException(
          "%s=%d: expected %d to %d"
              .formatted(name, level, feature.minLevel(), feature.maxLevel()));
    }
    if (feature == Feature.METADATA && level != version.level()) {
      throw new IllegalArgumentException(
          "%s=%d contradicts the release version %s".formatted(name, level, version));
    }
    if (!version.isAtLeast(feature.getRequiredMetadataVersion(level))) {
      throw new IllegalArgumentException(
          "%s=%d needs metadata.version %s or later, not %s"
              .formatted(name, level, feature.getRequiredMetadataVersion(level), version));
    }
  }
}
