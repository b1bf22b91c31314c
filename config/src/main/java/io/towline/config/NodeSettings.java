package io.towline.config;

import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** The keys that identify a node and its directories. */
public final class NodeSettings {
  /** What a process does. */
  public enum Role {
    BROKER,
    CONTROLLER
  }

  public static final Setting<Set<Role>> PROCESS_ROLES =
      Setting.defineList("process.roles", null, "The node's roles: broker, controller, or both.")
          .map(NodeSettings::parseRoles);
  public static final Setting<Integer> NODE_ID =
      Setting.defineInt("node.id", null, 0, "The node's id, unique in the cluster.");
  public static final Setting<List<String>> LOG_DIRS =
      Setting.defineList("log.dirs", null, "The directories that hold partition data.");
  public static final Setting<List<String>> LOG_DIR =
      Setting.defineList("log.dir", null, "Used if log.dirs is not set.");
  public static final Setting<Path> METADATA_LOG_DIR =
      Setting.defineString(
              "metadata.log.dir",
              null,
              "The directory of the metadata log. Default: the first of log.dirs.")
          .map(Path::of);

  /**
   * Enables tiered storage, with which a move copies only local records. Off until produce p99
   * beside remote reads meets its target in every run: see
   * journal/decisions/storage/tiered-storage.md.
   */
  public static final Setting<Boolean> UNSTABLE_API_VERSIONS_ENABLE =
      Setting.defineBoolean(
          "unstable.api.versions.enable",
          false,
          "Whether a broker serves unfinished features, for tests. Set it on all brokers or none.");

  private NodeSettings() {}

  public static List<Path> getLogDirectories(Config config) {
    var setting = !config.isSet(LOG_DIRS) && config.isSet(LOG_DIR) ? LOG_DIR : LOG_DIRS;
    List<String> directories = config.get(setting);
    if (directories.isEmpty()) {
      throw config.createError(setting, "expected at least one directory");
    }
    return directories.stream().map(Path::of).toList();
  }

  public static Path getMetadataDirectory(Config config) {
    return config.find(METADATA_LOG_DIR).orElseGet(() -> getLogDirectories(config).getFirst());
  }

  /** Returns the metadata directory, then every other directory that the node's roles use. */
  public static List<Path> getAllDirectories(Config config) {
    var directories = new LinkedHashSet<Path>();
    directories.add(getMetadataDirectory(config));
    if (config.get(PROCESS_ROLES).contains(Role.BROKER)) {
      directories.addAll(getLogDirectories(config));
    }
    return List.copyOf(directories);
  }

  private static Set<Role> parseRoles(List<String> names) {
    if (names.isEmpty() || !Set.of("broker", "controller").containsAll(names)) {
      throw new IllegalArgumentException("expected broker, controller, or broker,controller");
    }
    return names.stream()
        .map(name -> Role.valueOf(name.toUpperCase(Locale.ROOT)))
        .collect(Collectors.toUnmodifiableSet());
  }
}
