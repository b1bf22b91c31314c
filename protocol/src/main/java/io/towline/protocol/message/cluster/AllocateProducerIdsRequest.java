package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Asks for a block of unused producer ids. */
@Schema(api = ApiKey.ALLOCATE_PRODUCER_IDS, flexibleSince = 0)
public record AllocateProducerIdsRequest(int brokerId, @Field(defaultValue = "-1") long brokerEpoch)
    implements Request<AllocateProducerIdsResponse> {}
