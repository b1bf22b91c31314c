package io.towline.broker.lifecycle;

import io.towline.config.Setting;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;

/** The keys for a broker's registration, heartbeats and shutdown. */
public final class LifecycleSettings {
  public static final Setting<String> RACK =
      Setting.defineString(
          "broker.rack", null, "The broker's rack or zone. Replicas are spread across racks.");
  public static final Setting<Integer> HEARTBEAT_INTERVAL_MS =
      Setting.defineDuration(
          "broker.heartbeat.interval.ms", 2000, "The longest time between a broker's heartbeats.");
  public static final Setting<Integer> REGISTRATION_TIMEOUT_MS =
      Setting.defineDuration(
          "initial.broker.registration.timeout.ms",
          60_000,
          "How long a starting broker tries to register before it exits. It does not exit while a Towline controller is fencing its previous process.");
  public static final Setting<Boolean> CONTROLLED_SHUTDOWN_ENABLE =
      Setting.defineBoolean(
          "controlled.shutdown.enable",
          true,
          "Whether a stopping broker first has its leaderships moved.");
  public static final Setting<Integer> CONTROLLED_SHUTDOWN_TIMEOUT_MS =
      Setting.defineInt(
          "towline.controlled.shutdown.timeout.ms",
          30_000,
          0,
          "How long a stopping broker waits for its release after it has last left an ISR.");
  public static final Setting<List<String>> CORDONED_LOG_DIRS =
      Setting.defineList(
          "cordoned.log.dirs", "", "The log directories that get no new replicas, or * for all.");

  private LifecycleSettings() {}

  /** Returns whether {@code entry} of {@link #CORDONED_LOG_DIRS} is a path of {@code directory}. */
  public static boolean namesDirectory(String entry, Path directory) {
    try {
      return Path.of(entry)
          .toAbsolutePath()
          .normalize()
          .equals(directory.toAbsolutePath().normalize());
    } catch (InvalidPathException _) {
      return false;
    }
  }
}
