package io.towline.metadata;

import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.metadata.FeatureLevelRecord;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The finalized feature levels, without {@code kraft.version}.
 *
 * @param levels the non-zero levels by feature name
 * @param metadataVersion the finalized version, or the minimum before bootstrap
 */
public record Features(
    SortedMap<String, Short> levels, MetadataVersion metadataVersion, boolean isElrEnabled) {
  static final Features EMPTY =
      new Features(Collections.emptySortedMap(), MetadataVersion.MINIMUM, false);

  /** Returns whether a {@code metadata.version} record has been replayed. */
  public boolean isBootstrapped() {
    return levels.containsKey(Feature.METADATA.featureName());
  }

  public short getLevel(String featureName) {
    return levels.getOrDefault(featureName, (short) 0);
  }

  /** Returns whether a level is below that in {@code previous}. */
  public boolean hasDowngradeFrom(Features previous) {
    return !equals(previous)
        && previous.levels.entrySet().stream()
            .anyMatch(level -> getLevel(level.getKey()) < level.getValue());
  }

  Features replay(FeatureLevelRecord record) {
    if (record.name().equals(Feature.KRAFT.featureName())) {
      return this;
    }
    if (!Feature.isSupported(Feature.getSupportedRanges(), record.name(), record.featureLevel())) {
      throw new ReplayException(
          "Level %d of feature %s is not supported"
              .formatted(record.featureLevel(), record.name()));
    }
    var next = new TreeMap<>(levels);
    next.put(record.name(), record.featureLevel());
    next.remove(record.name(), (short) 0);
    return new Features(
        Collections.unmodifiableSortedMap(next),
        record.name().equals(Feature.METADATA.featureName())
            ? MetadataVersion.fromLevel(record.featureLevel())
            : metadataVersion,
        next.containsKey(Feature.ELR.featureName()));
  }
}
