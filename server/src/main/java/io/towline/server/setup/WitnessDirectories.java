package io.towline.server.setup;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.storage.StorageSettings;
import io.towline.storage.witness.MemoryWitnesses;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Checks and creates the directories of a node's witnesses. */
public final class WitnessDirectories {
  private WitnessDirectories() {}

  /** Creates what the node's witnesses need, and throws unless this user can write them. */
  public static void prepareDirectories(Config config) throws IOException {
    for (WitnessLocation location : requireWritableLocations(config)) {
      if (location instanceof WitnessLocation.Memory) {
        MemoryWitnesses.createRoot();
      }
    }
  }

  /** Returns each directory's witness location if this user can write them. Changes nothing. */
  public static List<WitnessLocation> requireWritableLocations(Config config) throws IOException {
    var locations = new ArrayList<WitnessLocation>();
    for (Path directory : NodeSettings.getAllDirectories(config)) {
      WitnessLocation location = WitnessLocation.choose(config, directory);
      requireWritable(config, location.directory().toAbsolutePath());
      locations.add(location);
    }
    // An unwritable towline.witness.dir is an error even if every location is in memory.
    config
        .find(StorageSettings.WITNESS_DIR)
        .ifPresent(directory -> requireWritable(config, directory.toAbsolutePath()));
    return locations;
  }

  private static void requireWritable(Config config, Path directory) {
    Path existingPath = directory;
    while (!Files.exists(existingPath)) {
      existingPath = Objects.requireNonNull(existingPath.getParent());
    }
    if (!Files.isDirectory(existingPath) || !Files.isWritable(existingPath)) {
      throw config.createError(
          StorageSettings.WITNESS_DIR,
          "user %s cannot write %s. Create it for that user, or choose another directory."
              .formatted(System.getProperty("user.name"), directory));
    }
  }
}
