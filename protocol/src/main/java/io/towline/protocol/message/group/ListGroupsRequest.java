package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks for the groups that one broker coordinates. An empty filter matches all. */
@Schema(api = ApiKey.LIST_GROUPS, maxVersion = 5, flexibleSince = 3)
public record ListGroupsRequest(
    @Field(since = 4) List<String> statesFilter, @Field(since = 5) List<String> typesFilter)
    implements Request<ListGroupsResponse> {}
