package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import java.util.List;

/** Sets or removes one quota of a client entity. */
@Schema(metadataType = 14, flexibleSince = 0)
public record ClientQuotaRecord(
    List<QuotaEntityPart> entity, String key, double value, boolean remove)
    implements MetadataRecord {}
