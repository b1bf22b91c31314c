package io.towline.raft.fanout;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processors on which Linux may run a thread. If the kernel refuses, nothing changes. */
final class ProcessorAffinity {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessorAffinity.class);

  /** Holds the 8,192 processors that Linux supports. */
  private static final int MASK_BYTES = 1024;

  private static final int CURRENT_THREAD_ID = 0;
  private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

  private ProcessorAffinity() {}

  /** Returns the calling thread's processors in ascending order, or none if the kernel refuses. */
  static List<Integer> getProcessors() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      callFunction(GET_AFFINITY, CURRENT_THREAD_ID, mask);
      return BitSet.valueOf(mask.asByteBuffer()).stream().boxed().toList();
    }
  }

  static void setCurrentThreadProcessors(List<Integer> processors) {
    setProcessors(CURRENT_THREAD_ID, processors);
  }

  /** Restricts the JIT compiler's threads. They start any further ones, which inherit the set. */
  static void setCompilerProcessors(List<Integer> processors) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompilerThread(thread)) {
          setProcessors(Integer.parseInt(thread.getFileName().toString()), processors);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot list the threads, so the compiler keeps its processors", e);
    }
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).contains(" CompilerThre");
    } catch (IOException e) {
      LOG.debug("Thread {} has ended", thread, e);
      return false;
    }
  }

  private static void setProcessors(int threadId, List<Integer> processors) {
    var bits = new BitSet();
    processors.forEach(bits::set);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
      mask.copyFrom(MemorySegment.ofArray(bits.toByteArray()));
      callFunction(SET_AFFINITY, threadId, mask);
    }
  }

  private static void callFunction(MethodHandle function, int threadId, MemorySegment mask) {
    try {
      if ((int) function.invokeExact(threadId, mask.byteSize(), mask) != 0) {
        LOG.debug("sched_getaffinity or sched_setaffinity was refused for threadId={}", threadId);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call sched_getaffinity or sched_setaffinity", e);
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle findFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(
            ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS));
  }
}
