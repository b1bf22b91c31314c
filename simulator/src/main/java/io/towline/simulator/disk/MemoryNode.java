package io.towline.simulator.disk;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A file or a directory of a {@link MemoryDisk}, with a cached and a durable state. */
sealed interface MemoryNode permits MemoryFile, MemoryDirectory {
  /** Replaces the cached state with the durable one plus a random part of the unsynced changes. */
  void losePower(RandomGenerator random);

  /** Returns an independent, fully synced copy of the cached state. */
  MemoryNode copy();

  long getSizeBytes();

  /** Visits this node and all below it. */
  void visitTree(Consumer<MemoryNode> visitor);

  void sync();
}
