package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state and members of KIP-848 groups. */
@Schema(api = ApiKey.CONSUMER_GROUP_DESCRIBE, maxVersion = 1, flexibleSince = 0)
public record ConsumerGroupDescribeResponse(int throttleTimeMs, List<Group> groups)
    implements Response {
  /** One group. */
  public record Group(
      short errorCode,
      @Field(defaultValue = "null") @Nullable String errorMessage,
      String groupId,
      String groupState,
      int groupEpoch,
      int assignmentEpoch,
      String assignorName,
      List<Member> members,
      @Field(defaultValue = "-2147483648") int authorizedOperations) {}

  /** One member; {@code memberType} is 0 for the classic protocol and 1 for KIP-848. */
  public record Member(
      String memberId,
      @Field(defaultValue = "null") @Nullable String instanceId,
      @Field(defaultValue = "null") @Nullable String rackId,
      int memberEpoch,
      String clientId,
      String clientHost,
      List<String> subscribedTopicNames,
      @Field(defaultValue = "null") @Nullable String subscribedTopicRegex,
      Assignment assignment,
      Assignment targetAssignment,
      @Field(since = 1, defaultValue = "-1") byte memberType) {}

  /** A set of partitions. */
  public record Assignment(List<Topic> topicPartitions) {}

  /** Partitions of one topic. */
  public record Topic(Uuid topicId, String topicName, int[] partitions) {}
}
