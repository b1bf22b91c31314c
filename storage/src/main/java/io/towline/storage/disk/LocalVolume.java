package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Linux's {@code syncfs}, which reports the write errors since its descriptor was opened. */
final class LocalVolume implements Volume {
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
  private static final MethodHandle SYNCFS = link("syncfs", JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT);

  private interface Call {
    int invoke(MemorySegment callState) throws Throwable;
  }

  private final Path directory;
  private final int descriptor;

  @GuardedBy("this")
  private @Nullable IOException failure;

  @GuardedBy("this")
  private boolean isClosed;

  LocalVolume(Path directory) throws IOException {
    this.directory = directory;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(directory.toString());
      descriptor =
          invoke("open", state -> (int) OPEN.invokeExact(state, name, READ_ONLY_CLOSE_ON_EXEC));
    }
  }

  @Override
  public synchronized void sync() throws IOException {
    // The kernel reports each error to one call only.
    if (failure != null || isClosed) {
      throw new IOException(
          "The volume of %s has failed or is closed".formatted(directory), failure);
    }
    try {
      invoke("syncfs", state -> (int) SYNCFS.invokeExact(state, descriptor));
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      invoke("close", state -> (int) CLOSE.invokeExact(state, descriptor));
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle link(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, parameters),
        Linker.Option.captureCallState("errno"));
  }

  private int invoke(String name, Call call) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int result = call.invoke(state);
      if (result < 0) {
        throw new IOException(
            "%s of %s failed with errno=%d"
                .formatted(name, directory, state.get(JAVA_INT, ERRNO_OFFSET)));
      }
      return result;
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call threw a checked exception", e);
    }
  }
}
