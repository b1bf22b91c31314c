package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.message.group.ConsumerGroupDescribeResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state and members of share groups. */
@Schema(api = ApiKey.SHARE_GROUP_DESCRIBE, minVersion = 1, maxVersion = 1, flexibleSince = 0)
public record ShareGroupDescribeResponse(int throttleTimeMs, List<Group> groups)
    implements Response {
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

  public record Member(
      String memberId,
      @Field(defaultValue = "null") @Nullable String rackId,
      int memberEpoch,
      String clientId,
      String clientHost,
      List<String> subscribedTopicNames,
      ConsumerGroupDescribeResponse.Assignment assignment) {}
}
