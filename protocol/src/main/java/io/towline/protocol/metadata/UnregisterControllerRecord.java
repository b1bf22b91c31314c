package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Removes a controller's registration. */
@Schema(metadataType = 29, flexibleSince = 0)
public record UnregisterControllerRecord(int controllerId) implements MetadataRecord {}
