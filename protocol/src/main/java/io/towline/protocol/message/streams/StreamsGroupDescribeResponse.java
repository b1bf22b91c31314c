package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state, topology and members of streams groups. */
@Schema(api = ApiKey.STREAMS_GROUP_DESCRIBE, maxVersion = 1, flexibleSince = 0)
public record StreamsGroupDescribeResponse(int throttleTimeMs, List<Group> groups)
    implements Response {
  public record Group(
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      String groupId,
      String groupState,
      int groupEpoch,
      int assignmentEpoch,
      @Field(defaultValue = "null") @Nullable GroupTopology topology,
      List<Member> members,
      @Field(defaultValue = "-2147483648") int authorizedOperations,
      @Field(since = 1, defaultValue = "null") @Nullable TopologyDescription topologyDescription,
      @Field(since = 1) byte topologyDescriptionStatus,
      @Field(since = 1, defaultValue = "null") @Nullable String assignorName) {}

  public record GroupTopology(
      int epoch, @Field(defaultValue = "null") @Nullable List<Subtopology> subtopologies) {}

  public record Subtopology(
      String subtopologyId,
      List<String> sourceTopics,
      List<String> repartitionSinkTopics,
      List<InternalTopic> stateChangelogTopics,
      List<InternalTopic> repartitionSourceTopics) {}

  public record Member(
      String memberId,
      int memberEpoch,
      @Field(defaultValue = "null") @Nullable String instanceId,
      @Field(defaultValue = "null") @Nullable String rackId,
      String clientId,
      String clientHost,
      int topologyEpoch,
      String processId,
      @Field(defaultValue = "null") @Nullable UserEndpoint userEndpoint,
      List<KeyValue> clientTags,
      List<TaskOffset> taskOffsets,
      List<TaskOffset> taskEndOffsets,
      TaskAssignment assignment,
      TaskAssignment targetAssignment,
      boolean isClassic) {}
}
