package io.towline.broker.lifecycle;

import io.towline.node.IncarnationIds;
import io.towline.protocol.Uuid;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * Keeps the incarnation id until the new broker epoch is stored. If the registration commits and
 * the process dies before the response, the next one repeats it as a retry. Under a new id, its
 * outdated previous epoch would look like lost records, and cost the broker its eligibility.
 */
final class PendingRegistration {
  /** The previous epoch, then the incarnation id. */
  private static final int SIZE_BYTES = 3 * Long.BYTES;

  private final Path path;

  PendingRegistration(Path logDirectory) {
    path = logDirectory.resolve("towline-registration");
  }

  /** Returns the id to register with. If {@code previousEpoch} is -1, it is always a new one. */
  Uuid reserveIncarnationId(long previousEpoch) throws IOException {
    if (previousEpoch >= 0 && Files.exists(path)) {
      ByteBuffer stored = ByteBuffer.wrap(Files.readAllBytes(path));
      if (stored.remaining() == SIZE_BYTES && stored.getLong() == previousEpoch) {
        return new Uuid(stored.getLong(), stored.getLong());
      }
    }
    Uuid id = IncarnationIds.generate(new SecureRandom());
    ByteBuffer content = ByteBuffer.allocate(SIZE_BYTES);
    content.putLong(previousEpoch).putLong(id.high()).putLong(id.low());
    LocalDisk.INSTANCE.replace(path, content.array());
    return id;
  }

  void delete() throws IOException {
    Files.deleteIfExists(path);
  }
}
