package io.towline.controller.partition;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;

/** The rules for a broker that is to receive a new replica. */
public final class ReplicaTargets {
  private ReplicaTargets() {}

  public static boolean isActive(MetadataView image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && broker.isActive();
  }

  /**
   * Checks replicas that a client has chosen, and throws {@link ApiException} if they are invalid.
   */
  public static void checkManualAssignment(MetadataView image, int[] replicas) {
    if (replicas.length == 0) {
      throw createError("has an empty replica list");
    }
    for (int index = 0; index < replicas.length; index++) {
      int brokerId = replicas[index];
      Broker broker = image.getBroker(brokerId);
      if (broker == null) {
        throw createError("names broker %d, which is not registered".formatted(brokerId));
      }
      if (broker.isFullyCordoned()) {
        throw createError(
            "names broker %d, whose log directories are all cordoned".formatted(brokerId));
      }
      if (BrokerIds.indexOf(replicas, brokerId) < index) {
        throw createError("names broker %d more than once".formatted(brokerId));
      }
    }
  }

  /** Builds an INVALID_REPLICA_ASSIGNMENT error; {@code problem} continues "The assignment". */
  public static ApiException createError(String problem) {
    return new ApiException(
        ErrorCode.INVALID_REPLICA_ASSIGNMENT, "The assignment " + problem + ".");
  }
}
