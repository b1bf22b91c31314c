package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;

/** Adds an ACL. */
@Schema(metadataType = 18, flexibleSince = 0)
public record AccessControlEntryRecord(
    Uuid id,
    byte resourceType,
    String resourceName,
    byte patternType,
    String principal,
    String host,
    byte operation,
    byte permissionType)
    implements MetadataRecord {}
