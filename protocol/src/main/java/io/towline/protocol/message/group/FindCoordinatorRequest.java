package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks which broker coordinates a group, a transactional id or a share partition. */
@Schema(api = ApiKey.FIND_COORDINATOR, maxVersion = 6, flexibleSince = 3)
public record FindCoordinatorRequest(
    @Field(until = 3) String key,
    @Field(since = 1) byte keyType,
    @Field(since = 4) List<String> coordinatorKeys)
    implements Request<FindCoordinatorResponse> {}
