package io.towline.protocol.message.share;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks for the state and members of share groups. */
@Schema(api = ApiKey.SHARE_GROUP_DESCRIBE, minVersion = 1, maxVersion = 1, flexibleSince = 0)
public record ShareGroupDescribeRequest(List<String> groupIds, boolean includeAuthorizedOperations)
    implements Request<ShareGroupDescribeResponse> {}
