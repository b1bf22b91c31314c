package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Linux's {@code syncfs}, which reports the write errors since its descriptor was opened. Before
 * Linux 5.17 it ignores a failed journal commit or device flush, so a change of the directory and
 * an {@code fsync}, which reports both, follow it. See
 * journal/decisions/storage/checkpoint-syncs.md.
 */
final class LocalVolume implements Volume {
  private static final MethodHandle SYNCFS = NativeFile.link("syncfs", JAVA_INT);
  private static final MethodHandle FUTIMENS = NativeFile.link("futimens", JAVA_INT, ADDRESS);
  private static final MethodHandle FSYNC = NativeFile.link("fsync", JAVA_INT);

  private final Path directory;
  private final NativeFile file;

  @GuardedBy("this")
  private @Nullable IOException failure;

  @GuardedBy("this")
  private boolean isClosed;

  LocalVolume(Path directory) throws IOException {
    this.directory = directory;
    file = new NativeFile(directory, /* isWritable= */ false);
  }

  @Override
  public synchronized void sync() throws IOException {
    // The kernel reports each error to one call only.
    if (failure != null || isClosed) {
      throw new IOException(
          "The volume of %s has failed or is closed".formatted(directory), failure);
    }
    try {
      file.invoke("syncfs", (state, descriptor) -> (int) SYNCFS.invokeExact(state, descriptor));
      // Without a change, fsync would have nothing to commit. This one needs no free space.
      file.invoke(
          "futimens",
          (state, descriptor) -> (int) FUTIMENS.invokeExact(state, descriptor, MemorySegment.NULL));
      file.invoke("fsync", (state, descriptor) -> (int) FSYNC.invokeExact(state, descriptor));
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      file.close();
    }
  }
}
