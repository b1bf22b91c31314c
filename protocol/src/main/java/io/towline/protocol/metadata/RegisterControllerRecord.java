package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Adds a controller, or replaces its registration whole. */
@Schema(metadataType = 27, flexibleSince = 0)
public record RegisterControllerRecord(
    int controllerId,
    Uuid incarnationId,
    boolean zkMigrationReady,
    List<RegisteredEndpoint> endPoints,
    List<SupportedFeature> features)
    implements MetadataRecord {}
