package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.message.streams.KeyValue;
import io.towline.protocol.message.streams.UserEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a member of a streams group has said about itself. */
@Schema(flexibleSince = 0)
public record StreamsMemberValue(
    @Nullable String instanceId,
    @Nullable String rackId,
    String clientId,
    String clientHost,
    @Field(defaultValue = "-1") int rebalanceTimeoutMs,
    int topologyEpoch,
    String processId,
    @Field(defaultValue = "null") @Nullable UserEndpoint userEndpoint,
    List<KeyValue> clientTags) {}
