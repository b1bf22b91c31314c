package io.towline.storage.witness;

import io.towline.protocol.Uuid;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.UUID;

/**
 * Decides whether a witness has seen every run of its data directory.
 *
 * <p>The directory and the witness each store a random binding id. A node that starts without the
 * matching witness, on another host for example, replaces the directory's id, so the witness that
 * stayed behind is never trusted again.
 */
public final class WitnessBinding {
  private final Disk disk;
  private final WitnessLocation location;
  private final String fileName;
  private final Path witnessIdFile;
  private final Path dataIdFile;
  private final boolean isTrusted;

  /**
   * Inspects a witness, and copies one that an earlier release wrote elsewhere to {@link #getFile}.
   *
   * @param kind the extension of the witness file, which differs between the users of a directory
   */
  public WitnessBinding(Disk disk, WitnessLocation location, Uuid directoryId, String kind)
      throws IOException {
    this.disk = disk;
    this.location = location;
    fileName = directoryId + "." + kind;
    witnessIdFile = location.directory().resolve(fileName + ".id");
    dataIdFile = location.dataDirectory().resolve("towline-" + kind + ".id");
    // Earlier releases wrote no ids, so on another device two missing ids are equal too.
    boolean isMatching =
        disk.exists(getFile()) && Arrays.equals(readId(witnessIdFile), readId(dataIdFile));
    if (location instanceof WitnessLocation.Memory memory) {
      Path legacyFile = memory.legacyDirectory().resolve(fileName);
      isMatching &= disk.exists(dataIdFile) && !disk.exists(legacyFile);
      if (disk.exists(legacyFile) && !disk.exists(getFile())) {
        disk.createDirectories(location.directory());
        disk.replace(getFile(), disk.readAll(legacyFile));
      }
    }
    isTrusted = isMatching;
  }

  /** Returns the witness file, which may not exist. */
  public Path getFile() {
    return location.directory().resolve(fileName);
  }

  /**
   * Returns whether a directory that is not behind the witness is known to be current. A witness
   * that is not trusted is still a lower bound: a directory that is behind it has lost data.
   */
  public boolean isTrusted() {
    return isTrusted;
  }

  /**
   * Makes later starts trust the witness. Call it before the node acknowledges anything and, unless
   * {@link #isTrusted}, after it has stored that the directory is unverified.
   */
  public void bind() throws IOException {
    if (isTrusted && disk.exists(dataIdFile)) {
      return;
    }
    byte[] id = UUID.randomUUID().toString().getBytes(StandardCharsets.US_ASCII);
    disk.createDirectories(location.directory());
    disk.replace(dataIdFile, id);
    disk.replace(witnessIdFile, id);
    if (location instanceof WitnessLocation.Memory memory
        && disk.exists(memory.legacyDirectory().resolve(fileName))) {
      disk.delete(memory.legacyDirectory().resolve(fileName));
      disk.syncDirectory(memory.legacyDirectory());
    }
  }

  private byte[] readId(Path file) throws IOException {
    return disk.exists(file) ? disk.readAll(file) : new byte[0];
  }
}
