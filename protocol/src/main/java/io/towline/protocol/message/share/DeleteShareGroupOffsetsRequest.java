package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Deletes the state of an empty share group in some topics. */
@Schema(api = ApiKey.DELETE_SHARE_GROUP_OFFSETS, flexibleSince = 0)
public record DeleteShareGroupOffsetsRequest(String groupId, List<Topic> topics)
    implements Request<DeleteShareGroupOffsetsResponse> {
  public record Topic(String topicName) {}
}
