package io.towline.controller;

import io.towline.config.Config;
import io.towline.controller.balance.BalanceSettings;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.partition.ReplicaExpansions;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.protocol.metadata.AbortTransactionRecord;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.MetadataRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/** The records with which a new active controller begins. */
final class Activation {
  private Activation() {}

  /** Aborts an inherited transaction, and bootstraps a cluster that has no metadata version yet. */
  static void appendRecords(
      ChangeSet changes, Supplier<ByteBuffer> bootstrapBatches, Config config) {
    MetadataView image = changes.getImage();
    if (image.isInTransaction()) {
      changes.append(new AbortTransactionRecord("Controller failover"));
    }
    if (image.features().isBootstrapped()) {
      ReplicaExpansions.migrateClusterDefault(changes);
      return;
    }
    List<MetadataRecord> records = BootstrapRecords.read(bootstrapBatches.get());
    MetadataImageBuilder bootstrapped = MetadataImage.EMPTY.toBuilder();
    records.forEach(bootstrapped::replay);
    boolean usesTransaction = bootstrapped.metadataVersion().supportsTransactions();
    if (usesTransaction) {
      changes.append(new BeginTransactionRecord("Bootstrap records"));
    }
    records.forEach(changes::append);
    if (image.features().isElrEnabled()) {
      // Controllers and brokers must agree on the minimum ISR, so with ELR it lives in the log.
      changes.append(
          new ConfigRecord(
              ConfigResource.BROKER,
              ConfigResource.CLUSTER_DEFAULT.name(),
              TopicConfigs.MIN_INSYNC_REPLICAS.name(),
              new EffectiveConfigs(config)
                  .getStaticValue(TopicConfigs.MIN_INSYNC_REPLICAS)
                  .toString()));
    }
    if (config.get(BalanceSettings.ENABLE_AT_BOOTSTRAP)) {
      changes.append(BalanceStore.createSwitchRecord(true));
    }
    if (usesTransaction) {
      changes.append(new EndTransactionRecord());
    }
  }
}
