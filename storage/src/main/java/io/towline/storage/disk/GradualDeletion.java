package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of a large file in steps. On a volume that is mounted with {@code discard},
 * freeing a whole segment at once stops every sync for 50 to 500 ms.
 */
final class GradualDeletion {
  /** A multiple of every folio size, so no truncation zeroes a page that a socket still holds. */
  static final long STEP_BYTES = 16 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(GradualDeletion.class);
  private static final int SET_SIGNAL = 10;
  private static final int SET_LEASE = 1024;
  private static final int WRITE_LEASE = 1;
  private static final int NO_LEASE = 2;

  /**
   * SIGURG, which a process ignores by default. SIGIO, which reports a broken lease, would end it.
   */
  private static final int IGNORED_SIGNAL = 23;

  private static final MethodHandle FCNTL = NativeFile.link("fcntl", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle FTRUNCATE = NativeFile.link("ftruncate", JAVA_INT, JAVA_LONG);

  private GradualDeletion() {}

  /**
   * Deletes {@code path} if it can, and returns the number of truncations. It never changes a file
   * that has another name or that any process has open.
   */
  static int tryDelete(Disk disk, Path path) {
    int stepCount = 0;
    try {
      Map<String, Object> attributes =
          Files.readAttributes(path, "unix:size,nlink,isRegularFile", NOFOLLOW_LINKS);
      if (!(attributes.get("size") instanceof Long sizeBytes)
          || sizeBytes <= STEP_BYTES
          || !attributes.equals(Map.of("size", sizeBytes, "nlink", 1, "isRegularFile", true))) {
        return 0;
      }
      try (var file = new NativeFile(path, /* isWritable= */ true)) {
        Files.delete(path);
        requireSoleDescriptor(file);
        // A power loss must not bring back the name with a part of the content.
        disk.syncDirectory(Disk.getParent(path));
        for (long index = (sizeBytes - 1) / STEP_BYTES; index > 0; index--, stepCount++) {
          long remainingBytes = index * STEP_BYTES;
          long startNanos = System.nanoTime();
          file.invoke(
              "ftruncate",
              (state, descriptor) ->
                  (int) FTRUNCATE.invokeExact(state, descriptor, remainingBytes));
          // The other users of the device get it for as long.
          LockSupport.parkNanos(System.nanoTime() - startNanos);
        }
      }
    } catch (IOException e) {
      LOG.debug("Deleting {} at once", path, e);
    }
    return stepCount;
  }

  /** Linux grants a write lease only if the file has no other descriptor or mapping. */
  private static void requireSoleDescriptor(NativeFile file) throws IOException {
    invokeControl(file, SET_SIGNAL, IGNORED_SIGNAL);
    invokeControl(file, SET_LEASE, WRITE_LEASE);
    invokeControl(file, SET_LEASE, NO_LEASE);
  }

  private static void invokeControl(NativeFile file, int command, int argument) throws IOException {
    file.invoke(
        "fcntl",
        (state, descriptor) -> (int) FCNTL.invokeExact(state, descriptor, command, argument));
  }
}
