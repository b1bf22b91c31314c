package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Removes a broker's registration. Its configs and its entries in replica lists remain. */
@Schema(metadataType = 1, flexibleSince = 0)
public record UnregisterBrokerRecord(int brokerId, long brokerEpoch) implements MetadataRecord {}
