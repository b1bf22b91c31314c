package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Deletes empty groups with their positions. */
@Schema(api = ApiKey.DELETE_GROUPS, maxVersion = 3, flexibleSince = 2)
public record DeleteGroupsRequest(List<String> groupsNames)
    implements Request<DeleteGroupsResponse> {}
