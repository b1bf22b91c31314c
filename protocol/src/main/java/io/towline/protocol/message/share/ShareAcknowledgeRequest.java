package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Acknowledges records in a share session. */
@Schema(api = ApiKey.SHARE_ACKNOWLEDGE, minVersion = 1, maxVersion = 2, flexibleSince = 0)
public record ShareAcknowledgeRequest(
    @Field(defaultValue = "null") @Nullable String groupId,
    @Nullable String memberId,
    int shareSessionEpoch,
    @Field(since = 2) boolean isRenewAck,
    List<AcknowledgedTopic> topics)
    implements Request<ShareAcknowledgeResponse> {}
