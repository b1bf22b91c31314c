package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;

/** Allocates a block of producer ids that ends before {@code nextProducerId}. */
@Schema(metadataType = 15, flexibleSince = 0)
public record ProducerIdsRecord(
    int brokerId, @Field(defaultValue = "-1") long brokerEpoch, long nextProducerId)
    implements MetadataRecord {}
