package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** The progress of a migration from ZooKeeper. Found only in old logs, and ignored. */
@Schema(metadataType = 21, flexibleSince = 0)
public record ZkMigrationStateRecord(byte zkMigrationState) implements MetadataRecord {}
