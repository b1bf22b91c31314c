package io.towline.storage.witness;

import io.towline.config.Config;
import io.towline.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/**
 * The directory of the witnesses of one data directory. It is never on the data's device, where a
 * restored snapshot would roll both back. See journal/decisions/quorum/witness-location.md.
 */
public sealed interface WitnessLocation {
  Path dataDirectory();

  Path directory();

  /** {@code towline.witness.dir}, on another device. A synced witness there survives a reboot. */
  record OtherDevice(Path dataDirectory, Path directory) implements WitnessLocation {}

  /**
   * A memory file system. A witness there needs no sync, and survives the process but no reboot.
   *
   * @param legacyDirectory where earlier releases kept the witness
   */
  record Memory(Path dataDirectory, Path directory, Path legacyDirectory)
      implements WitnessLocation {}

  /** Returns the location for {@code dataDirectory}. Changes nothing. */
  static WitnessLocation choose(Config config, Path dataDirectory) throws IOException {
    Optional<Path> configured = config.find(StorageSettings.WITNESS_DIR);
    if (configured.isPresent() && !Devices.LOCAL.isShared(configured.get(), dataDirectory)) {
      return new OtherDevice(dataDirectory, configured.get());
    }
    return chooseMemory(config, dataDirectory);
  }

  /** Returns the location in memory, even if another device is configured. */
  static WitnessLocation chooseMemory(Config config, Path dataDirectory) {
    return new Memory(
        dataDirectory,
        MemoryWitnesses.getDirectory(dataDirectory),
        config
            .find(StorageSettings.WITNESS_DIR)
            .orElseGet(WitnessLocation::getLegacyDefaultDirectory));
  }

  private static Path getLegacyDefaultDirectory() {
    String stateHome = Objects.requireNonNullElse(System.getenv("XDG_STATE_HOME"), "");
    return stateHome.isEmpty()
        ? Path.of(System.getProperty("user.home"), ".local", "state", "towline")
        : Path.of(stateHome, "towline");
  }
}
