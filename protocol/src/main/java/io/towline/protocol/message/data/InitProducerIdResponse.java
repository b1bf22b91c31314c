package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** A new producer identity. */
@Schema(api = ApiKey.INIT_PRODUCER_ID, maxVersion = 5, flexibleSince = 2)
public record InitProducerIdResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(defaultValue = "-1") long producerId,
    short producerEpoch)
    implements Response {}
