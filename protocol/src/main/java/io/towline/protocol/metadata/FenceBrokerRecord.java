package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Fences a broker. Found only in old logs; see {@link BrokerRegistrationChangeRecord}. */
@Schema(metadataType = 7, flexibleSince = 0)
public record FenceBrokerRecord(int id, long epoch) implements MetadataRecord {}
