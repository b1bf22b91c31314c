package io.towline.protocol.message.transaction;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** Whether the outcome is decided, and the producer's identity for its next transaction. */
@Schema(api = ApiKey.END_TXN, maxVersion = 5, flexibleSince = 3)
public record EndTxnResponse(
    int throttleTimeMs,
    short errorCode,
    @Field(since = 5, defaultValue = "-1") long producerId,
    @Field(since = 5, defaultValue = "-1") short producerEpoch)
    implements Response {}
