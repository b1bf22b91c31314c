package io.towline.server.recover;

import io.towline.config.ConfigFile;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.disk.TrustedDirectory;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code towline quorum trust}. */
@Command(
    name = "trust",
    description = {
      "States that a stopped controller's disk was not restored from a copy or superseded by one, so that it votes after a reboot or a missed change of voters without waiting for absent voters.",
      "On a restored disk this can lose acknowledged changes. Run it as the node's user, on its host. See docs/operations/recovery.md."
    },
    footer = {"", "Example:", "  towline quorum trust --config controller.properties"})
public final class TrustCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The properties file of the controller.")
  private Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    try (var controller = StoppedController.open(ConfigFile.load(configFile))) {
      StoredState stored =
          TrustedDirectory.markAsCurrent(
              LocalDisk.INSTANCE, controller.directoryConfig(), controller.raftConfig());
      System.out.printf(
          "Node %d is trusted up to offset %d in epoch %d, with its witness in %s. Start it.%n",
          controller.raftConfig().localId(),
          stored.log().endOffset(),
          stored.log().end().epoch(),
          controller.directoryConfig().witnessLocation().directory());
    }
    return 0;
  }
}
