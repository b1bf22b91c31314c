package io.towline.coordinator.shard;

import io.towline.coordinator.shard.RequestOrder.Decision;

/**
 * Orders one member's heartbeats by their connections. A delayed one has a valid epoch, and could
 * release a partition or task, restore a former subscription, or repeat a join or a leave.
 */
public final class HeartbeatOrder {
  /** The latest heartbeat that this load has served was sent after this time. */
  private long latestMinSendTimeMs = Long.MIN_VALUE;

  /** Checks a heartbeat that names {@code memberEpoch}. */
  public Decision checkHeartbeat(
      ShardContext context,
      RequestOrder.Origin origin,
      int memberEpoch,
      boolean isRevoking,
      boolean hasSubscription) {
    long minSendTimeMs = origin.getMinSendTimeMs();
    if (minSendTimeMs < latestMinSendTimeMs) {
      return Decision.REFUSE;
    }
    if (followsLoad(context, minSendTimeMs)) {
      return Decision.ADMIT;
    }
    if (memberEpoch > 0 && isRevoking && origin.isRetried()) {
      return Decision.REFUSE;
    }
    // A client does not repeat a refused leave.
    return memberEpoch <= 0 || isRevoking || hasSubscription ? Decision.HOLD : Decision.ADMIT;
  }

  /** Records a heartbeat that was served. One from before the load proves nothing. */
  public void recordHeartbeat(ShardContext context, RequestOrder.Origin origin) {
    long minSendTimeMs = origin.getMinSendTimeMs();
    if (followsLoad(context, minSendTimeMs)) {
      latestMinSendTimeMs = minSendTimeMs;
    }
  }

  /** Until the load's start, another load may have served a later heartbeat. */
  private static boolean followsLoad(ShardContext context, long minSendTimeMs) {
    return minSendTimeMs >= context.getHost().getRequestOrder().getLoadStartMs();
  }
}
