package io.towline.server.setup;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.storage.StorageSettings;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells the operator where a witness is, and what a reboot then costs.
 *
 * @param isWarning whether {@code towline.witness.dir} is set but not used
 */
public record WitnessNotice(String text, boolean isWarning) {
  private static final String VOTER_COST =
      "After a reboot this controller votes only once all voters run, or enough that have not rebooted.";
  private static final String BROKER_COST =
      "After a reboot this broker leads a partition only once its log is verified against other replicas.";

  /** Returns a notice for each witness of the node. */
  public static List<WitnessNotice> listAll(Config config) throws IOException {
    var notices = new ArrayList<WitnessNotice>();
    if (config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)) {
      notices.add(create(config, DirectoryConfig.create(config).witnessLocation(), VOTER_COST));
    }
    if (config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.BROKER)) {
      for (Path directory : NodeSettings.getLogDirectories(config)) {
        notices.add(create(config, WitnessLocation.choose(config, directory), BROKER_COST));
      }
    }
    return notices;
  }

  private static WitnessNotice create(Config config, WitnessLocation location, String cost) {
    String subject = "The witness of %s is".formatted(location.dataDirectory());
    if (location instanceof WitnessLocation.OtherDevice) {
      return new WitnessNotice(
          "%s on another device, in %s. Never restore that from a backup."
              .formatted(subject, location.directory()),
          false);
    }
    return new WitnessNotice(
        "%s in memory, in %s. %s To avoid that, set %s to a directory on another device than the data."
            .formatted(subject, location.directory(), cost, StorageSettings.WITNESS_DIR.name()),
        config.find(StorageSettings.WITNESS_DIR).isPresent());
  }
}
