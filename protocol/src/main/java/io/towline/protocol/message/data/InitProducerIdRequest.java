package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Asks for a producer id. Version 6 is unstable in the reference release and is left out. */
@Schema(api = ApiKey.INIT_PRODUCER_ID, maxVersion = 5, flexibleSince = 2)
public record InitProducerIdRequest(
    @Nullable String transactionalId,
    int transactionTimeoutMs,
    @Field(since = 3, defaultValue = "-1") long producerId,
    @Field(since = 3, defaultValue = "-1") short producerEpoch)
    implements Request<InitProducerIdResponse> {}
