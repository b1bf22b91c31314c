package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Linux's {@code syncfs}, which reports the write errors since its descriptor was opened. */
final class LocalVolume implements Volume {
  private static final MethodHandle SYNCFS = NativeFile.link("syncfs", JAVA_INT);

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
