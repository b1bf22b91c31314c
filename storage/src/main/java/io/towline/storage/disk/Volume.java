package io.towline.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/** The file system that holds a directory. */
public interface Volume extends Closeable {
  /**
   * Makes all earlier changes of all its files and directories durable, at the cost of one device
   * flush. It throws if any write has failed since the volume was opened, and ever after.
   */
  void sync() throws IOException;
}
