package io.towline.broker.partition;

import io.towline.storage.store.LogStore;
import java.util.concurrent.Executor;

/** Runs tasks that may wait for a disk. {@link #execute} is for those of no single directory. */
public interface DiskExecutor extends Executor {
  /** Returns the executor for the files of {@code store}, which no other directory can occupy. */
  default Executor getExecutor(LogStore store) {
    return this;
  }
}
