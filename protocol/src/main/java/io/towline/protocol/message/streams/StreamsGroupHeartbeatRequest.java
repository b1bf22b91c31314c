package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins, leaves or stays in a streams group. A null field is unchanged. */
@Schema(api = ApiKey.STREAMS_GROUP_HEARTBEAT, maxVersion = 1, flexibleSince = 0)
public record StreamsGroupHeartbeatRequest(
    String groupId,
    String memberId,
    int memberEpoch,
    int endpointInformationEpoch,
    @Field(defaultValue = "null") @Nullable String instanceId,
    @Field(defaultValue = "null") @Nullable String rackId,
    @Field(defaultValue = "-1") int rebalanceTimeoutMs,
    @Field(defaultValue = "null") @Nullable Topology topology,
    @Field(defaultValue = "null") @Nullable List<TaskIds> activeTasks,
    @Field(defaultValue = "null") @Nullable List<TaskIds> standbyTasks,
    @Field(defaultValue = "null") @Nullable List<TaskIds> warmupTasks,
    @Field(defaultValue = "null") @Nullable String processId,
    @Field(defaultValue = "null") @Nullable UserEndpoint userEndpoint,
    @Field(defaultValue = "null") @Nullable List<KeyValue> clientTags,
    @Field(defaultValue = "null") @Nullable List<TaskOffset> taskOffsets,
    @Field(defaultValue = "null") @Nullable List<TaskOffset> taskEndOffsets,
    boolean shutdownApplication)
    implements Request<StreamsGroupHeartbeatResponse> {}
