package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.message.group.JoinGroupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a member of a KIP-848 group has said about itself. */
@Schema(flexibleSince = 0)
public record MemberValue(
    @Nullable String instanceId,
    @Nullable String rackId,
    String clientId,
    String clientHost,
    List<String> subscribedTopicNames,
    @Nullable String subscribedTopicRegex,
    @Field(defaultValue = "-1") int rebalanceTimeoutMs,
    @Nullable String serverAssignor,
    @Field(tag = 0) @Nullable Classic classic) {
  /**
   * Null unless the member speaks the classic protocol. Stock reads an absent tag as a classic
   * member without protocols, so null is not the default.
   */
  public record Classic(int sessionTimeoutMs, List<JoinGroupRequest.Protocol> protocols) {}
}
