package io.towline.storage.space;

import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.file.Path;

/** Empty files whose inodes the next start can use after another program has taken all others. */
public record SpareInodes(Disk disk, Path directory) {
  public static final int COUNT = 16;

  void createFiles() throws IOException {
    for (int index = 0; index < COUNT; index++) {
      disk.openForWrite(getPath(index)).close();
    }
  }

  public void deleteFiles() throws IOException {
    // The first file is created first and deleted last, so it stands for all.
    if (disk.exists(getPath(0))) {
      for (int index = COUNT - 1; index >= 0; index--) {
        disk.delete(getPath(index));
      }
    }
  }

  private Path getPath(int index) {
    return directory.resolve("towline-ballast." + index);
  }
}
