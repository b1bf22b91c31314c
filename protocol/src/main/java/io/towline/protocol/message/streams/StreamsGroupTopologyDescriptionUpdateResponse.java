package io.towline.protocol.message.streams;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Whether the description is stored. */
@Schema(api = ApiKey.STREAMS_GROUP_TOPOLOGY_DESCRIPTION_UPDATE, flexibleSince = 0)
public record StreamsGroupTopologyDescriptionUpdateResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "null") @Nullable String errorMessage)
    implements Response {}
