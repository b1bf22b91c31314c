package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member's epoch and status, and its tasks if those may be new to it. */
@Schema(api = ApiKey.STREAMS_GROUP_HEARTBEAT, maxVersion = 1, flexibleSince = 0)
public record StreamsGroupHeartbeatResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage,
    String memberId,
    int memberEpoch,
    int heartbeatIntervalMs,
    @Field(until = 0) int acceptableRecoveryLagLegacy,
    int taskOffsetIntervalMs,
    @Field(since = 1, defaultValue = "-1") long acceptableRecoveryLag,
    @Nullable List<Status> status,
    @Field(defaultValue = "null") @Nullable List<TaskIds> activeTasks,
    @Field(defaultValue = "null") @Nullable List<TaskIds> standbyTasks,
    @Field(defaultValue = "null") @Nullable List<TaskIds> warmupTasks,
    @Field(since = 1) boolean topologyDescriptionRequired,
    int endpointInformationEpoch,
    @Field(defaultValue = "null") @Nullable List<EndpointPartitions> partitionsByUserEndpoint)
    implements Response {
  /** A reason why the member has no tasks, or must act. */
  public record Status(byte statusCode, String statusDetail) {
    public static final byte STALE_TOPOLOGY = 0;
    public static final byte MISSING_SOURCE_TOPICS = 1;
    public static final byte INCORRECTLY_PARTITIONED_TOPICS = 2;
    public static final byte MISSING_INTERNAL_TOPICS = 3;
    public static final byte SHUTDOWN_APPLICATION = 4;
    public static final byte ASSIGNMENT_DELAYED = 5;
    public static final byte MISSING_CLIENT_TAGS = 6;
  }

  public record EndpointPartitions(
      UserEndpoint userEndpoint,
      List<Partitions> activePartitions,
      List<Partitions> standbyPartitions) {}

  public record Partitions(String topic, int[] partitions) {}
}
