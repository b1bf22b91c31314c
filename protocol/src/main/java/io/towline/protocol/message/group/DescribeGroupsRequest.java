package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks for the state and members of classic groups. */
@Schema(api = ApiKey.DESCRIBE_GROUPS, maxVersion = 6, flexibleSince = 5)
public record DescribeGroupsRequest(
    List<String> groups, @Field(since = 3) boolean includeAuthorizedOperations)
    implements Request<DescribeGroupsResponse> {}
