package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.RequestOrder.Decision;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;

/**
 * Orders a member's heartbeats by their connections. A delayed one has a valid epoch, and could
 * release a partition, restore a former subscription, or repeat a join or a leave.
 *
 * @param loadStartMs until this time, another load may have served a later heartbeat
 */
public record HeartbeatOrder(long loadStartMs) {
  public Decision checkHeartbeat(
      ConsumerGroup group, ConsumerGroupHeartbeatRequest request, RequestOrder.Origin origin) {
    ConsumerMember member = group.members.find(request.memberId(), null);
    if (member == null) {
      return Decision.ADMIT;
    }
    long minSendTimeMs = origin.getMinSendTimeMs();
    if (minSendTimeMs < member.minSendTimeMs) {
      return Decision.REFUSE;
    }
    if (minSendTimeMs >= loadStartMs) {
      return Decision.ADMIT;
    }
    if (request.memberEpoch() > 0 && member.assignment.isRevoking() && origin.isRetried()) {
      return Decision.REFUSE;
    }
    // A client does not repeat a refused leave.
    return request.memberEpoch() <= 0
            || member.assignment.isRevoking()
            || request.subscribedTopicNames() != null
            || request.subscribedTopicRegex() != null
        ? Decision.HOLD
        : Decision.ADMIT;
  }

  /** Records a heartbeat that was served. One from before the load proves nothing. */
  public void recordHeartbeat(ConsumerGroup group, String memberId, RequestOrder.Origin origin) {
    ConsumerMember member = group.members.find(memberId, null);
    long minSendTimeMs = origin.getMinSendTimeMs();
    if (member != null && minSendTimeMs >= loadStartMs) {
      member.minSendTimeMs = minSendTimeMs;
    }
  }
}
