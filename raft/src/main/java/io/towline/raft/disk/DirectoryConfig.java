package io.towline.raft.disk;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.raft.QuorumSettings;
import io.towline.storage.log.LogConfig;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Where a replica keeps its files, and how much history.
 *
 * @param retentionBytes {@code metadata.max.retention.bytes}; negative for no limit
 * @param retentionMs {@code metadata.max.retention.ms}; negative for no limit
 */
public record DirectoryConfig(
    WitnessLocation witnessLocation, LogConfig logConfig, long retentionBytes, long retentionMs) {
  private static final int PREALLOCATE_BYTES = 256 << 10;

  public static DirectoryConfig create(Config config) throws IOException {
    Path directory = NodeSettings.getMetadataDirectory(config);
    return new DirectoryConfig(
        config.get(QuorumSettings.WITNESS_SYNC_ALWAYS)
            ? WitnessLocation.choose(config, directory)
            : WitnessLocation.chooseMemory(config, directory),
        // The core keeps its own tail in memory, so the log needs no cache.
        new LogConfig(
            config.get(QuorumSettings.SEGMENT_BYTES),
            config.get(QuorumSettings.SEGMENT_MS),
            PREALLOCATE_BYTES,
            0),
        config.get(QuorumSettings.RETENTION_BYTES),
        config.get(QuorumSettings.RETENTION_MS));
  }

  public Path metadataDirectory() {
    return witnessLocation.dataDirectory();
  }

  public Path getPartitionDirectory() {
    return MetadataPaths.getPartitionDirectory(metadataDirectory());
  }
}
