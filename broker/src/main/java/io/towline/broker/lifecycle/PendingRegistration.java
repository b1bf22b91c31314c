package io.towline.broker.lifecycle;

import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.storage.disk.ChecksummedFile;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * Keeps the incarnation id until the new broker epoch is stored. If the registration commits and
 * the process dies before the response, the next one repeats it as a retry. Under a new id, its
 * outdated previous epoch would look like lost records, and cost the broker its eligibility.
 *
 * <p>The file is beside the witness. In a backup of a log directory, it would make the restored
 * logs pass for those of the incarnation that followed.
 */
final class PendingRegistration {
  /** Earlier releases kept a file of this name in a log directory. */
  static final String FILE_NAME = "towline-registration";

  private final Disk disk;
  private final Path path;

  PendingRegistration(Disk disk, Path witnessDirectory, Uuid directoryId) {
    this.disk = disk;
    path = witnessDirectory.resolve(FILE_NAME + "-" + directoryId);
  }

  /** Returns the id to register with. If {@code previousEpoch} is -1, it is always a new one. */
  Uuid reserveIncarnationId(long previousEpoch, RandomGenerator random) throws IOException {
    Uuid id = IncarnationIds.generateWithLeases(random);
    if (previousEpoch < 0) {
      // A registration from before the loss claimed complete logs, so it must not be repeated.
      delete();
      return id;
    }
    WireReader stored = disk.exists(path) ? ChecksummedFile.read(disk, path).orElse(null) : null;
    if (stored != null && stored.readLong() == previousEpoch) {
      return stored.readUuid();
    }
    disk.replace(
        path,
        ChecksummedFile.encode(writer -> {
          writer.writeLong(previousEpoch);
          writer.writeUuid(id);
        }));
    return id;
  }

  void delete() throws IOException {
    disk.delete(path);
  }
}
