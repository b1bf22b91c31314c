package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks for the state, topology and members of streams groups. */
@Schema(api = ApiKey.STREAMS_GROUP_DESCRIBE, maxVersion = 1, flexibleSince = 0)
public record StreamsGroupDescribeRequest(
    List<String> groupIds,
    boolean includeAuthorizedOperations,
    @Field(since = 1) boolean includeTopologyDescription)
    implements Request<StreamsGroupDescribeResponse> {}
