package io.towline.metadata;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.AccessControlEntryRecord;

/** One access control entry. The {@code byte} fields hold the protocol's codes. */
public record Acl(
    byte resourceType,
    String resourceName,
    byte patternType,
    String principal,
    String host,
    byte operation,
    byte permissionType) {
  static Acl fromRecord(AccessControlEntryRecord record) {
    return new Acl(
        record.resourceType(),
        record.resourceName(),
        record.patternType(),
        record.principal(),
        record.host(),
        record.operation(),
        record.permissionType());
  }

  public AccessControlEntryRecord toRecord(Uuid id) {
    return new AccessControlEntryRecord(
        id, resourceType, resourceName, patternType, principal, host, operation, permissionType);
  }
}
