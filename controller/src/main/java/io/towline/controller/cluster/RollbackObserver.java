package io.towline.controller.cluster;

import io.towline.metadata.collection.IntTrie;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports each controller whose registration changes from Towline to stock. It may run on a copy of
 * its directory, and stock does not announce that. See
 * journal/bugs/quorum/Q-012-original-volume-restarts.md.
 */
public final class RollbackObserver implements MetadataListener {
  private final IntConsumer listener;

  /** Null during the replay at start-up, whose rollbacks may have ended. */
  private @Nullable IntTrie<RegisterControllerRecord> previousControllers;

  /** {@code listener} gets the controller's node id. */
  public RollbackObserver(IntConsumer listener) {
    this.listener = listener;
  }

  @Override
  public void handleUpdate(MetadataUpdate update) {
    if (!update.isCaughtUp()) {
      return;
    }
    IntTrie<RegisterControllerRecord> controllers = update.image().cluster().controllers();
    if (previousControllers != null) {
      for (RegisterControllerRecord controller : controllers) {
        RegisterControllerRecord previous = previousControllers.get(controller.controllerId());
        if (previous != null && isFromTowline(previous) && !isFromTowline(controller)) {
          listener.accept(controller.controllerId());
        }
      }
    }
    previousControllers = controllers;
  }

  private static boolean isFromTowline(RegisterControllerRecord registration) {
    return IncarnationIds.isFromTowline(registration.incarnationId());
  }
}
