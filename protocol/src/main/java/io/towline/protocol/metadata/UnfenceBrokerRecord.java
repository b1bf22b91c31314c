package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Unfences a broker. Found only in old logs; see {@link BrokerRegistrationChangeRecord}. */
@Schema(metadataType = 8, flexibleSince = 0)
public record UnfenceBrokerRecord(int id, long epoch) implements MetadataRecord {}
