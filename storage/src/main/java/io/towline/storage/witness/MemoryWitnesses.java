package io.towline.storage.witness;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * This user's tree of witnesses in memory. It mirrors the paths of the data directories, so that
 * two copies of one directory on a host never share a witness.
 */
public final class MemoryWitnesses {
  private static final long USER_ID = new UnixSystem().getUid();

  /** The build sets the variable, so that tests leave no file in {@code /dev/shm}. */
  private static final Path ROOT =
      Path.of(
          Objects.requireNonNullElse(
              System.getenv("TOWLINE_TEST_MEMORY_DIR"), "/dev/shm/towline-" + USER_ID));

  private MemoryWitnesses() {}

  /** Returns the directory of the witnesses of {@code dataDirectory} and of all below it. */
  public static Path getDirectory(Path dataDirectory) {
    return Path.of(ROOT.toString(), dataDirectory.toAbsolutePath().normalize().toString());
  }

  /** Creates the tree's root, and throws if another user has, since anyone can write its parent. */
  public static void createRoot() throws IOException {
    Files.createDirectories(
        ROOT, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    long ownerId =
        Integer.toUnsignedLong(
            (int) Files.getAttribute(ROOT, "unix:uid", LinkOption.NOFOLLOW_LINKS));
    if (ownerId != USER_ID) {
      throw new IOException(
          "%s belongs to uid=%d, expected uid=%d. Delete it.".formatted(ROOT, ownerId, USER_ID));
    }
  }

  /** Deletes the witnesses of the stopped nodes at or below {@code directory}, as a reboot does. */
  public static void deleteAll(Path directory) throws IOException {
    Path tree = getDirectory(directory);
    if (Files.exists(tree)) {
      try (Stream<Path> paths = Files.walk(tree)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
