package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds a broker, or replaces its registration whole. */
@Schema(metadataType = 0, maxVersion = 4, flexibleSince = 0)
public record RegisterBrokerRecord(
    int brokerId,
    @Field(since = 2) boolean isMigratingZkBroker,
    Uuid incarnationId,
    long brokerEpoch,
    List<RegisteredEndpoint> endPoints,
    List<SupportedFeature> features,
    @Nullable String rack,
    @Field(defaultValue = "true") boolean fenced,
    @Field(since = 1) boolean inControlledShutdown,
    @Field(since = 3, tag = 0) List<Uuid> logDirs,
    @Field(since = 4, tag = 1, defaultValue = "null") @Nullable List<Uuid> cordonedLogDirs)
    implements MetadataRecord {}
