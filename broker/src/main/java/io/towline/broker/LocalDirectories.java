package io.towline.broker;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.producer.DeletedProducers;
import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.Uuid;
import io.towline.storage.MetaProperties;
import io.towline.storage.store.LogStore;
import io.towline.storage.store.LogStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes a broker's log directories on the local disk. */
final class LocalDirectories {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDirectories.class);

  private LocalDirectories() {}

  /**
   * Recovers the locked directories {@code identities}. One that cannot be read is offline.
   *
   * @throws IOException if all are offline
   */
  static LogDirectories openAll(
      Config config, Map<Path, MetaProperties> identities, ResourceBudget budget)
      throws IOException {
    Map<Uuid, LogStore> stores =
        LogStores.acquireAll(
            config,
            identities,
            budget,
            DeletedProducers.createFactory(config, budget),
            (path, error) -> LOG.error("Log directory {} is offline: {}", path, error.toString()));
    var opened = new ArrayList<DataDirectory>();
    identities.forEach((path, identity) ->
        opened.add(
            new DataDirectory(identity.directoryId(), path, stores.get(identity.directoryId()))));
    var directories =
        new LogDirectories(
            opened, System.currentTimeMillis(), budget.getPool(MemoryOwner.PRODUCER_STATE));
    if (directories.getOnline().isEmpty()) {
      throw new IOException(
          "None of the log directories %s can be opened".formatted(identities.keySet()));
    }
    return directories;
  }

  /** Syncs every log. {@code brokerEpoch} is -1 if this run has not registered. */
  static void closeAll(LogDirectories directories, long brokerEpoch) throws IOException {
    for (DataDirectory directory : directories.getAll()) {
      LogStore store = directory.store();
      if (store != null && directories.isOnline(directory)) {
        LogStores.releaseStore(
            store, brokerEpoch >= 0 ? brokerEpoch : store.getCleanShutdownEpoch().orElse(-1));
      } else if (store != null) {
        store.close();
      }
    }
  }
}
