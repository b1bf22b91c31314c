package io.towline.metadata;

import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.AbortTransactionRecord;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.FenceBrokerRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.ProducerIdsRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UnfenceBrokerRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import io.towline.protocol.metadata.ZkMigrationStateRecord;
import java.util.Set;

/**
 * Applies records to an image, for one thread. It copies each part of the image at most once, so
 * one builder should serve a whole batch. After an exception it must be discarded.
 */
public final class MetadataImageBuilder extends MetadataView {
  private boolean hasMigrationState;

  MetadataImageBuilder(MetadataImage base) {
    super(base.topicTable.copy());
    copyComponents(base);
    endOffset = base.endOffset;
  }

  /** Returns the current state, in constant time. The builder remains usable. */
  public MetadataImage build() {
    return new MetadataImage(this, endOffset);
  }

  /** Returns whether this builder has replayed a {@link ZkMigrationStateRecord}. */
  public boolean hasMigrationState() {
    return hasMigrationState;
  }

  /** Sets the offset of the next record. */
  public void setEndOffset(long nextOffset) {
    endOffset = nextOffset;
  }

  /** Records that the state so far is that of a snapshot which ends at {@code offset}. */
  public void setSnapshotEndOffset(long offset) {
    endOffset = offset;
    snapshotEndOffset = offset;
  }

  /**
   * Applies a record that the leader is about to append. Besides the checks of {@link #replay}, it
   * refuses what the metadata version cannot store and states on which a stock leader fails later.
   *
   * @throws ReplayException if the record must not be appended
   */
  public void apply(MetadataRecord record) {
    AppendChecks.checkRecord(this, record);
    switch (record) {
      case PartitionRecord partition -> AppendChecks.checkPartition(topicTable.replay(partition));
      case PartitionChangeRecord change -> AppendChecks.checkPartition(topicTable.replay(change));
      default -> changeState(record);
    }
    endOffset++;
  }

  /**
   * Applies the next record of the log.
   *
   * @throws ReplayException if the record contradicts the current state
   */
  public void replay(MetadataRecord record) {
    changeState(record);
    endOffset++;
  }

  @Override
  TopicTable freezeTopics() {
    return topicTable.freeze();
  }

  private void changeState(MetadataRecord metadataRecord) {
    size = size.replay(metadataRecord, this);
    switch (metadataRecord) {
      case PartitionChangeRecord record -> topicTable.replay(record);
      case PartitionRecord record -> topicTable.replay(record);
      case NoOpRecord _ -> {}
      case ZkMigrationStateRecord _ -> hasMigrationState = true;
      case ConfigRecord record -> configs = configs.replay(record);
      case TopicRecord record -> {
        topicTable.replay(record);
        removeOrphanedConfigs(record.name());
      }
      case RemoveTopicRecord record ->
          configs = configs.remove(ConfigResource.ofTopic(topicTable.replay(record).name()));
      case ClearElrRecord record -> topicTable.replay(record);
      case RegisterBrokerRecord record -> cluster = cluster.replay(record, endOffset);
      case BrokerRegistrationChangeRecord record -> cluster = cluster.replay(record);
      case UnregisterBrokerRecord record -> cluster = cluster.replay(record);
      case FenceBrokerRecord(int id, long epoch) ->
          cluster = cluster.replayFencing(id, epoch, BrokerRegistrationChangeRecord.FENCE);
      case UnfenceBrokerRecord(int id, long epoch) ->
          cluster = cluster.replayFencing(id, epoch, BrokerRegistrationChangeRecord.UNFENCE);
      case RegisterControllerRecord record -> cluster = cluster.replay(record);
      case UnregisterControllerRecord record -> cluster = cluster.replay(record);
      case FeatureLevelRecord record -> features = features.replay(record);
      case AccessControlEntryRecord record -> acls = acls.replay(record);
      case RemoveAccessControlEntryRecord record -> acls = acls.replay(record);
      case UserScramCredentialRecord record -> credentials = credentials.replay(record);
      case RemoveUserScramCredentialRecord record -> credentials = credentials.replay(record);
      case DelegationTokenRecord record -> credentials = credentials.replay(record);
      case RemoveDelegationTokenRecord record -> credentials = credentials.replay(record);
      case ClientQuotaRecord record ->
          quotas =
              NestedMaps.update(
                  quotas,
                  new QuotaEntity(record.entity()),
                  record.key(),
                  record.remove() ? null : record.value());
      case ProducerIdsRecord record -> allocateProducerIds(record);
      case BeginTransactionRecord _ -> beginTransaction();
      case EndTransactionRecord _ -> closeTransaction();
      case AbortTransactionRecord _ -> {
        MetadataImage start = closeTransaction();
        copyComponents(start);
        topicTable = start.topicTable.copy();
      }
    }
  }

  /**
   * Removes the configs of a deleted topic that a stock node's snapshot has kept. A stock
   * controller with such a config writes no record for an equal value, so they stay while one may
   * lead.
   */
  private void removeOrphanedConfigs(String topicName) {
    Set<String> keys = configs.get(ConfigResource.ofTopic(topicName)).keySet();
    if (!keys.isEmpty() && cluster.hasOnlyControllersMatching(IncarnationIds::isFromTowline)) {
      keys.forEach(
          key -> changeState(new ConfigRecord(ConfigResource.TOPIC, topicName, key, null)));
    }
  }

  private void allocateProducerIds(ProducerIdsRecord record) {
    if (record.nextProducerId() <= nextProducerId) {
      throw new ReplayException(
          "nextProducerId=%d is not above the previous value %d"
              .formatted(record.nextProducerId(), nextProducerId));
    }
    nextProducerId = record.nextProducerId();
  }

  private void beginTransaction() {
    if (transactionStart != null) {
      throw new ReplayException(
          "The transaction that began at offset %d is still open"
              .formatted(transactionStart.endOffset));
    }
    transactionStart = build();
  }

  /** Returns the state before the transaction. */
  private MetadataImage closeTransaction() {
    MetadataImage start = transactionStart;
    if (start == null) {
      throw new ReplayException("No transaction is open");
    }
    transactionStart = null;
    return start;
  }
}
