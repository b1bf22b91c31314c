package io.towline.systemtests.release;

import io.towline.systemtests.Prerequisites;
import java.nio.file.Files;
import java.nio.file.Path;

/** The releases that scripts/build-previous-release installs. */
final class EarlierReleases {
  private EarlierReleases() {}

  /** Returns the {@code bin/towline} of {@code version}, which is a prerequisite of the test. */
  static Path requireLauncher(String version) {
    Path launcher =
        Path.of(
            System.getenv().getOrDefault("XDG_CACHE_HOME", System.getenv("HOME") + "/.cache"),
            "towline-releases",
            version,
            "bin/towline");
    Prerequisites.requireInstalled(Files.exists(launcher), "Run scripts/build-previous-release");
    return launcher;
  }
}
