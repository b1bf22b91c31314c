package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Schema;

/** A block of producer ids that no other broker receives. */
@Schema(api = ApiKey.ALLOCATE_PRODUCER_IDS, flexibleSince = 0)
public record AllocateProducerIdsResponse(
    int throttleTimeMs, short errorCode, long producerIdStart, int producerIdLen)
    implements ControllerResponse {}
