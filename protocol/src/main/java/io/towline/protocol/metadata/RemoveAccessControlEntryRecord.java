package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** Removes an ACL. */
@Schema(metadataType = 19, flexibleSince = 0)
public record RemoveAccessControlEntryRecord(Uuid id) implements MetadataRecord {}
