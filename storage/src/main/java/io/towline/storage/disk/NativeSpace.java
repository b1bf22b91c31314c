package io.towline.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The system calls on free space that the JDK lacks. */
final class NativeSpace {
  private static final MethodHandle FSTATVFS = NativeFile.link("fstatvfs", JAVA_INT, ADDRESS);
  private static final MethodHandle FALLOCATE =
      NativeFile.link("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);

  // The layout of struct statvfs on 64-bit Linux, in longs.
  private static final int FIELD_COUNT = 14;
  private static final int TOTAL_INODES_INDEX = 5;
  private static final int AVAILABLE_INODES_INDEX = 7;

  private NativeSpace() {}

  static InodeCounts readInodeCounts(Path directory) throws IOException {
    try (var file = new NativeFile(directory, /* isWritable= */ false);
        Arena arena = Arena.ofConfined()) {
      MemorySegment fields = arena.allocate(JAVA_LONG, FIELD_COUNT);
      file.invoke(
          "fstatvfs", (state, descriptor) -> (int) FSTATVFS.invokeExact(state, descriptor, fields));
      long totalCount = fields.getAtIndex(JAVA_LONG, TOTAL_INODES_INDEX);
      long freeCount = fields.getAtIndex(JAVA_LONG, AVAILABLE_INODES_INDEX);
      // CephFS reports -1 for no limit.
      return totalCount <= 0 || freeCount < 0
          ? InodeCounts.UNKNOWN
          : new InodeCounts(totalCount, freeCount);
    }
  }

  /** Reserves blocks of an existing file without writing them, and extends it over them. */
  static void allocateRange(Path path, long position, long sizeBytes) throws IOException {
    try (var file = new NativeFile(path, /* isWritable= */ true)) {
      file.invoke(
          "fallocate",
          (state, descriptor) ->
              (int) FALLOCATE.invokeExact(state, descriptor, 0, position, sizeBytes));
    }
  }
}
