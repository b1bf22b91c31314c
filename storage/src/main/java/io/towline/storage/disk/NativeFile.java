package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** A file descriptor for the system calls that the JDK lacks. Close it only once. */
final class NativeFile implements Closeable {
  private static final int READ_WRITE = 2;
  private static final int CLOSE_ON_EXEC = 0x80000;
  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = link("close", JAVA_INT);

  /** Invokes a handle from {@link #link}, whose first argument is {@code callState}. */
  interface Call {
    int invoke(MemorySegment callState, int descriptor) throws Throwable;
  }

  private final Path path;
  private final int descriptor;

  NativeFile(Path path, boolean isWritable) throws IOException {
    this.path = path;
    int flags = CLOSE_ON_EXEC | (isWritable ? READ_WRITE : 0);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(path.toString());
      descriptor = invoke("open", (state, _) -> (int) OPEN.invokeExact(state, name, flags));
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle link(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, parameters),
        Linker.Option.captureCallState("errno"));
  }

  /** Returns the result of {@code call}, and throws if that is negative. */
  int invoke(String name, Call call) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int result = call.invoke(state, descriptor);
      if (result < 0) {
        throw new IOException(
            "%s of %s failed with errno=%d"
                .formatted(name, path, state.get(JAVA_INT, ERRNO_OFFSET)));
      }
      return result;
    } catch (IOException | RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("A native call threw a checked exception", e);
    }
  }

  @Override
  public void close() throws IOException {
    invoke("close", (state, file) -> (int) CLOSE.invokeExact(state, file));
  }
}
