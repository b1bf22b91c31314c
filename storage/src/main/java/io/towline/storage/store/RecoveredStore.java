package io.towline.storage.store;

import io.towline.protocol.Uuid;
import io.towline.storage.cache.FileCache;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.Volume;
import io.towline.storage.recovery.MovedLog;
import io.towline.storage.recovery.StoreRecovery;
import io.towline.storage.wal.CommitWitness;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A data directory whose logs are replayed, while its checkpoint and write-ahead log are unchanged.
 */
record RecoveredStore(
    Path directory, FileCache files, Volume volume, CommitWitness witness, StoreRecovery recovery)
    implements Closeable {
  static RecoveredStore recover(
      Disk disk,
      WitnessLocation location,
      Uuid directoryId,
      StoreConfig config,
      List<Uuid> directoryIds,
      List<MovedLog> moves)
      throws IOException {
    Path directory = location.dataDirectory();
    var files = new FileCache(disk, config.maxOpenFileCount());
    var witness = new CommitWitness(disk, location, directoryId);
    var recovered =
        new RecoveredStore(
            directory,
            files,
            disk.openVolume(directory),
            witness,
            new StoreRecovery(files, directory, directoryIds));
    try {
      recovered.recovery.recover(recovered.volume, witness, config.threadCount(), moves);
      return recovered;
    } catch (IOException e) {
      recovered.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try (volume;
        witness) {
      files.close();
    }
  }
}
