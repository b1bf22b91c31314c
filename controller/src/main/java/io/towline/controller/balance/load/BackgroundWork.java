package io.towline.controller.balance.load;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs pure computations whose cost grows with the cluster off the controller thread. */
public interface BackgroundWork {
  /** Computes on the calling thread, for the simulator and for tests. */
  BackgroundWork INLINE =
      new BackgroundWork() {
        @Override
        public <T> CompletableFuture<T> submit(Supplier<T> computation) {
          return CompletableFuture.completedFuture(computation.get());
        }
      };

  /** Returns a future that completes on the controller thread. */
  <T> CompletableFuture<T> submit(Supplier<T> computation);
}
