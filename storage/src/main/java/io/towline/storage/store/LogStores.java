package io.towline.storage.store;

import io.towline.config.Config;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.Uuid;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.recovery.MovedLog;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Opens the data directories of a broker together, since logs may have moved between them. */
public final class LogStores {
  private LogStores() {}

  /**
   * Does as {@link #openAll} on the local disk, after it has taken the directories over from stock.
   */
  public static Map<Uuid, LogStore> acquireAll(
      Config config,
      Map<Path, MetaProperties> identities,
      ResourceBudget budget,
      Supplier<ConvertedStartState.Builder> stateBuilders,
      BiConsumer<Path, IOException> failureHandler)
      throws IOException {
    StoreConfig storeConfig = StoreConfig.from(config, budget, identities.size());
    var locations = new LinkedHashMap<Uuid, WitnessLocation>();
    var failures = new LinkedHashMap<Path, IOException>();
    for (var entry : identities.entrySet()) {
      Uuid id = entry.getValue().directoryId();
      WitnessLocation location = WitnessLocation.choose(config, entry.getKey());
      try {
        if (id.isReserved()) {
          throw new IOException("It could not be read or locked");
        }
        DirectoryHandover.acquireDirectory(
            LocalDisk.INSTANCE,
            location,
            id,
            identities.keySet(),
            storeConfig.threadCount(),
            stateBuilders);
      } catch (IOException e) {
        failures.put(location.dataDirectory(), e);
      }
      locations.put(id, location);
    }
    return openAll(LocalDisk.INSTANCE, locations, storeConfig, failures, failureHandler);
  }

  /** Shuts a store from {@link #acquireAll} down cleanly, and lets stock start on its directory. */
  public static void releaseStore(LogStore store, long lastBrokerEpoch) throws IOException {
    store.close(lastBrokerEpoch);
    DirectoryHandover.releaseDirectory(LocalDisk.INSTANCE, store.getDirectory(), store.getLogs());
  }

  /**
   * Returns the stores that could be opened, by directory id.
   *
   * @param failureHandler receives the path and the error of each other directory
   */
  public static Map<Uuid, LogStore> openAll(
      Disk disk,
      Map<Uuid, WitnessLocation> locations,
      StoreConfig config,
      BiConsumer<Path, IOException> failureHandler) {
    return openAll(disk, locations, config, new LinkedHashMap<>(), failureHandler);
  }

  /** Leaves the directories in {@code failures} closed, and adds those that it cannot recover. */
  private static Map<Uuid, LogStore> openAll(
      Disk disk,
      Map<Uuid, WitnessLocation> locations,
      StoreConfig config,
      Map<Path, IOException> failures,
      BiConsumer<Path, IOException> failureHandler) {
    List<Uuid> directoryIds = List.copyOf(locations.keySet());
    List<MovedLog> moves =
        MovedLog.findAll(
            disk,
            locations.values().stream()
                .map(WitnessLocation::dataDirectory)
                .filter(path -> !failures.containsKey(path))
                .toList(),
            failures::put);
    var recoveredStores = new LinkedHashMap<Uuid, RecoveredStore>();
    locations.forEach((id, location) -> {
      try {
        if (!failures.containsKey(location.dataDirectory())) {
          recoveredStores.put(
              id, RecoveredStore.recover(disk, location, id, config, directoryIds, moves));
        }
      } catch (IOException e) {
        failures.put(location.dataDirectory(), e);
      }
    });
    failures.forEach(failureHandler);
    recoveredStores.values().stream()
        .mapToLong(recovered -> recovered.recovery().getBrokerEpoch())
        .min()
        .ifPresent(epoch ->
            recoveredStores
                .values()
                .forEach(recovered -> recovered.recovery().revertBrokerEpoch(epoch)));
    // Opening a store discards its write-ahead log, so each move's target must have replayed it.
    var stores = new LinkedHashMap<Uuid, LogStore>();
    recoveredStores.forEach((id, recovered) -> {
      try {
        for (MovedLog move : moves) {
          if (move.source().equals(recovered.directory()) && failures.containsKey(move.target())) {
            recovered.close();
            throw new IOException(
                "One of its partitions was moved to %s, which is offline".formatted(move.target()));
          }
        }
        stores.put(id, LogStore.open(recovered, config));
      } catch (IOException e) {
        failureHandler.accept(recovered.directory(), e);
      }
    });
    return stores;
  }
}
