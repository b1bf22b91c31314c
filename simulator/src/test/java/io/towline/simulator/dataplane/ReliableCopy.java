package io.towline.simulator.dataplane;

import io.towline.storage.recovery.RemoteCopy;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Presents {@code source} to a repair as an in-sync Towline replica. */
record ReliableCopy(RemoteCopy source) implements RemoteCopy {
  @Override
  public ByteBuffer read(long offset) throws IOException {
    return source.read(offset);
  }

  @Override
  public boolean hasReliableGaps() {
    return true;
  }
}
