package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks for the state and members of KIP-848 groups. */
@Schema(api = ApiKey.CONSUMER_GROUP_DESCRIBE, maxVersion = 1, flexibleSince = 0)
public record ConsumerGroupDescribeRequest(
    List<String> groupIds, boolean includeAuthorizedOperations)
    implements Request<ConsumerGroupDescribeResponse> {}
