package io.towline.metadata.log;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;

/**
 * Restores the values that the snapshot of an older stock release has replaced with UNKNOWN. No
 * controller accepts UNKNOWN, and each enum has only one value that a supported release lacks, so
 * the original is certain. See journal/decisions/controller/values-that-stock-lacks.md.
 */
final class UnknownValues {
  private static final byte UNKNOWN_CODE = 0;

  private UnknownValues() {}

  /** Returns the original of {@code record}, which follows {@code loaded} in a snapshot. */
  static MetadataRecord restoreRecord(MetadataRecord record, MetadataImageBuilder loaded) {
    return switch (record) {
      case ConfigRecord config
          when config.resourceType() == UNKNOWN_CODE && !mayBeFromKafka39(loaded) ->
          new NoOpRecord();
      case ConfigRecord config when config.resourceType() == UNKNOWN_CODE -> {
        // A snapshot of release 0.4.0 can also have a later value under the right type.
        var group = new ConfigResource(ConfigResource.GROUP, config.resourceName());
        String value = loaded.configs().get(group).get(config.name());
        yield new ConfigRecord(
            group.type(), group.name(), config.name(), value == null ? config.value() : value);
      }
      case AccessControlEntryRecord acl when acl.operation() == UNKNOWN_CODE ->
          new AccessControlEntryRecord(
              acl.id(),
              acl.resourceType(),
              acl.resourceName(),
              acl.patternType(),
              acl.principal(),
              acl.host(),
              AclOperation.TWO_PHASE_COMMIT.code(),
              acl.permissionType());
      default -> record;
    };
  }

  /**
   * Only Kafka 3.9 applies a group's later changes to its UNKNOWN configs. Any other writer has
   * only copied them, so they may have been deleted. From {@code metadata.version} 3.4, each
   * snapshot of 3.9 has the state of the ZooKeeper migration before its configs.
   */
  private static boolean mayBeFromKafka39(MetadataImageBuilder loaded) {
    return loaded.hasMigrationState() || loaded.metadataVersion() == MetadataVersion.V3_3_IV3;
  }
}
