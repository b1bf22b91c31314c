package io.towline.storage.wal;

import java.nio.file.Path;

/**
 * The first frame of one of the write-ahead log's two files.
 *
 * @param salt drawn at each start and added to sequence numbers on disk, so that neither an old
 *     frame nor a client's bytes in a recycled file can pass for a current frame
 * @param sequence the frame's number, which increases over the life of the directory
 */
public record WalPosition(long salt, long sequence, int fileIndex) {
  public static final int FILE_COUNT = 2;

  public static Path getPath(Path directory, int fileIndex) {
    return directory.resolve("towline-" + fileIndex + ".wal");
  }
}
