package io.towline.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/** Opens files with {@code O_DIRECT}, which bypasses the page cache. */
public final class DirectIo {
  /** Addresses, positions and sizes must be multiples of this. */
  public static final int BLOCK_BYTES = 4096;

  private static final OpenOption DIRECT = findDirectOption();

  private DirectIo() {}

  /** Throws if the file system has no direct I/O, or for any other error. */
  public static FileChannel openChannel(Path path, OpenOption mode) throws IOException {
    try {
      return FileChannel.open(path, mode, DIRECT);
    } catch (UnsupportedOperationException e) {
      throw new IOException("%s does not support direct I/O".formatted(path), e);
    }
  }

  /** {@code sizeBytes} must be a multiple of {@link #BLOCK_BYTES}. */
  public static ByteBuffer allocateBuffer(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + BLOCK_BYTES)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, sizeBytes);
  }

  /** The JDK exports this constant, but a reference to it is a warning that nothing suppresses. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The runtime lacks the module jdk.unsupported", e);
    }
  }
}
