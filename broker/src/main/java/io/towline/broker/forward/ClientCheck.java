package io.towline.broker.forward;

import java.util.concurrent.CompletableFuture;

/** Decides before each send of a change whether its client may still wait for it. */
@FunctionalInterface
interface ClientCheck {
  /** For a change without a client's connection. */
  ClientCheck NONE = _ -> CompletableFuture.completedFuture(true);

  /**
   * Returns a future that never fails, and may complete on any thread.
   *
   * @param hasConflict whether the controller has refused the last copy because of a later change
   */
  CompletableFuture<Boolean> confirmClient(boolean hasConflict);
}
