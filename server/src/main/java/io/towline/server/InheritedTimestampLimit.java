package io.towline.server;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.server.inspect.TimestampChecks;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps Kafka 3.9's default for future timestamps, which is no limit, on the successor of a 3.9
 * broker. A file in each log directory records that, because the registration is replaced.
 */
final class InheritedTimestampLimit {
  private static final Logger LOG = LoggerFactory.getLogger(InheritedTimestampLimit.class);
  private static final String FILE_NAME = "towline-replaced-kafka-3";

  private InheritedTimestampLimit() {}

  /**
   * Returns {@code config} with the inherited default, if any.
   *
   * @param predecessor this broker's previous registration if a conversion is due, and otherwise
   *     null
   */
  static Config applyDefault(Disk disk, Config config, @Nullable Broker predecessor) {
    List<Path> markers =
        NodeSettings.getLogDirectories(config).stream()
            .map(directory -> directory.resolve(FILE_NAME))
            .toList();
    boolean isInherited =
        (predecessor == null || IncarnationIds.isFromTowline(predecessor.incarnationId()))
            ? markers.stream().anyMatch(marker -> hasMarker(disk, marker))
            : TimestampChecks.isKafka3(predecessor);
    markers.forEach(marker -> updateMarker(disk, marker, isInherited));
    if (!isInherited || config.values().containsKey(TimestampChecks.BROKER_AFTER_KEY)) {
      return config;
    }
    LOG.info(
        "{} has no limit by default, as on the Kafka 3.9 broker that this one replaced",
        TimestampChecks.BROKER_AFTER_KEY);
    return config.withOverrides(
        Map.of(TimestampChecks.BROKER_AFTER_KEY, Long.toString(Long.MAX_VALUE)));
  }

  private static boolean hasMarker(Disk disk, Path marker) {
    try {
      return disk.exists(marker);
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", marker, e.toString());
      return false;
    }
  }

  /** A failed directory must not stop the broker. */
  private static void updateMarker(Disk disk, Path marker, boolean isInherited) {
    if (hasMarker(disk, marker) == isInherited) {
      return;
    }
    try {
      if (isInherited) {
        disk.replace(marker, new byte[0]);
      } else {
        disk.delete(marker);
        disk.syncDirectory(Disk.getParent(marker));
      }
    } catch (IOException e) {
      LOG.warn("Cannot update {}: {}", marker, e.toString());
    }
  }
}
