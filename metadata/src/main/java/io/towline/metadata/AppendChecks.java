package io.towline.metadata;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks on new records that replay cannot make, because an existing log may fail them. They keep
 * the leader's image equal to a replay of its log, and that log usable by a stock leader.
 */
final class AppendChecks {
  private AppendChecks() {}

  static void checkRecord(MetadataView state, MetadataRecord record) {
    if (!isStorable(state, record)) {
      throw new ReplayException(
          "%s cannot be stored with features %s"
              .formatted(record.getClass().getSimpleName(), state.features().levels()));
    }
    if (record instanceof PartitionRecord partition
        && partition.partitionId() != 0
        && state.getPartition(partition.topicId(), partition.partitionId() - 1) == null) {
      throw new ReplayException(
          "Partition %d of topic %s would leave a gap"
              .formatted(partition.partitionId(), partition.topicId()));
    }
    if (record instanceof AccessControlEntryRecord entry
        && (state.acls().byId().containsKey(entry.id())
            || state.acls().idsByAcl().containsKey(Acl.fromRecord(entry)))) {
      throw new ReplayException("Duplicate ACL " + entry);
    }
  }

  static void checkPartition(Partition partition) {
    if (partition.replicas().length == 0
        || BrokerIds.hasDuplicates(partition.replicas())
        || (partition.hasLeader() && !partition.hasReplica(partition.leader()))) {
      throw new ReplayException("Replicas must be distinct and include the leader: " + partition);
    }
  }

  private static boolean isStorable(MetadataView state, MetadataRecord metadataRecord) {
    MetadataVersion version = state.metadataVersion();
    return switch (metadataRecord) {
      case PartitionChangeRecord record ->
          canStorePartitionFields(
              version,
              record.directories(),
              record.eligibleLeaderReplicas(),
              record.lastKnownElr());
      case PartitionRecord record ->
          canStorePartitionFields(
              version,
              record.directories(),
              record.eligibleLeaderReplicas(),
              record.lastKnownElr());
      case RegisterBrokerRecord record ->
          canStoreBrokerFields(version, record.logDirs(), record.cordonedLogDirs());
      case BrokerRegistrationChangeRecord record ->
          canStoreBrokerFields(version, record.logDirs(), record.cordonedLogDirs());
      case UserScramCredentialRecord _, RemoveUserScramCredentialRecord _ ->
          version.supportsScram();
      case DelegationTokenRecord _, RemoveDelegationTokenRecord _ ->
          version.supportsDelegationTokens();
      case RegisterControllerRecord _ -> version.supportsControllerRegistration();
      case UnregisterControllerRecord _ -> version.supportsControllerUnregistration();
      case ClearElrRecord _ -> state.features().isElrEnabled();
      default -> true;
    };
  }

  private static boolean canStorePartitionFields(
      MetadataVersion version,
      @Nullable List<Uuid> directories,
      int @Nullable [] elr,
      int @Nullable [] lastKnownElr) {
    return (version.supportsElrFields() || (elr == null && lastKnownElr == null))
        && (version.supportsDirectoryAssignment()
            || directories == null
            || directories.stream().allMatch(DirectoryIds.MIGRATING::equals));
  }

  private static boolean canStoreBrokerFields(
      MetadataVersion version, List<Uuid> logDirs, @Nullable List<Uuid> cordonedLogDirs) {
    return (version.supportsDirectoryAssignment() || logDirs.isEmpty())
        && (version.supportsCordonedDirectories() || cordonedLogDirs == null);
  }
}
