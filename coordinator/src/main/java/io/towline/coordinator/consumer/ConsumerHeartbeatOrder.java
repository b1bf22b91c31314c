package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.ShardContext;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;

/** Applies each member's {@link io.towline.coordinator.shard.HeartbeatOrder}. */
public record ConsumerHeartbeatOrder(ShardContext context) {
  public RequestOrder.Decision checkHeartbeat(
      ConsumerGroup group, ConsumerGroupHeartbeatRequest request, RequestOrder.Origin origin) {
    ConsumerMember member = group.members.find(request.memberId(), null);
    return member == null
        ? RequestOrder.Decision.ADMIT
        : member.heartbeatOrder.checkHeartbeat(
            context,
            origin,
            request.memberEpoch(),
            member.assignment.isRevoking(),
            request.subscribedTopicNames() != null || request.subscribedTopicRegex() != null);
  }

  public void recordHeartbeat(ConsumerGroup group, String memberId, RequestOrder.Origin origin) {
    ConsumerMember member = group.members.find(memberId, null);
    if (member != null) {
      member.heartbeatOrder.recordHeartbeat(context, origin);
    }
  }
}
