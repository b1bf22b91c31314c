package io.towline.controller.balance;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.partition.ElectionRules;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.config.BalanceStore.Run;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.balance.BalanceCommand;
import java.util.List;
import java.util.Set;

/** Validates an operator's command, and stores it for this controller and its successors. */
record CommandRecords(ElectionRules rules) {
  private static final int MAX_FACTOR_CHANGE_COUNT = 1_000;

  /** Appends the records of {@code command}, or throws {@link ApiException}. */
  void appendRecords(ChangeSet changes, BalanceCommand command) {
    MetadataView image = changes.getImage();
    changes.allowSplit();
    switch (command) {
      case BalanceCommand.SetEnabled(boolean isEnabled) -> {
        if (isEnabled && !BalanceStore.isEnabled(image) && BalanceStore.getRun(image) == Run.NONE) {
          changes.append(BalanceStore.createRunRecord(Run.AUTOMATIC));
        } else if (!isEnabled && BalanceStore.getRun(image) == Run.AUTOMATIC) {
          changes.append(BalanceStore.createRunRecord(Run.NONE));
        }
        changes.append(BalanceStore.createSwitchRecord(isEnabled));
      }
      case BalanceCommand.Start(boolean adoptsManual) -> {
        if (adoptsManual) {
          BalanceStore.listManualTopicIds(image)
              .forEach(id -> changes.append(BalanceStore.createManualRemoval(id)));
        }
        ensureSwitch(changes);
        changes.append(BalanceStore.createRunRecord(Run.COMMAND));
      }
      case BalanceCommand.Cancel _ -> {
        changes.append(BalanceStore.createRunRecord(Run.NONE));
        // A broker that is already empty may be about to be removed.
        BalanceStore.listDrainedBrokerIds(image).stream()
            .filter(brokerId -> image.countPartitionsOfBroker(brokerId) > 0)
            .forEach(brokerId -> changes.append(BalanceStore.createDrainRecord(brokerId, false)));
        BalanceStore.listReplicationFactors(image)
            .keySet()
            .forEach(id -> changes.append(BalanceStore.createFactorRecord(id, null)));
      }
      case BalanceCommand.Drain(List<Integer> brokerIds) -> appendDrains(changes, brokerIds);
      case BalanceCommand.Undrain(List<Integer> brokerIds) ->
          BalanceStore.listDrainedBrokerIds(image).stream()
              .filter(brokerIds::contains)
              .forEach(brokerId -> changes.append(BalanceStore.createDrainRecord(brokerId, false)));
      case BalanceCommand.SetReplicationFactor(String topicName, int factor) ->
          appendFactor(changes, Lookups.requireTopic(image, topicName), factor);
    }
  }

  /** With a switch, manual assignments are recorded, which the rebalance then leaves alone. */
  private static void ensureSwitch(ChangeSet changes) {
    if (!BalanceStore.hasSwitch(changes.getImage())) {
      changes.append(BalanceStore.createSwitchRecord(false));
    }
  }

  private static void appendDrains(ChangeSet changes, List<Integer> brokerIds) {
    MetadataView image = changes.getImage();
    for (int brokerId : brokerIds) {
      if (brokerId < 0
          || (image.getBroker(brokerId) == null && image.countPartitionsOfBroker(brokerId) == 0)) {
        throw new ApiException(
            ErrorCode.BROKER_ID_NOT_REGISTERED,
            "Broker %d is not registered and has no replica.".formatted(brokerId));
      }
      changes.append(BalanceStore.createDrainRecord(brokerId, true));
    }
    if (countRemainingBrokers(image) == 0) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICA_ASSIGNMENT,
          "Draining brokers %s would leave no broker for replicas.".formatted(brokerIds));
    }
  }

  private void appendFactor(ChangeSet changes, Topic topic, int factor) {
    MetadataView image = changes.getImage();
    long brokerCount = countRemainingBrokers(image);
    if (factor < 1 || factor > brokerCount) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "The replication factor is %d; expected 1 to %d, the number of brokers that accept replicas."
              .formatted(factor, brokerCount));
    }
    int minIsr = rules.getMinIsr(image, topic);
    if (factor < minIsr
        && topic.partitions().streamValues().anyMatch(p -> p.replicas().length > factor)) {
      throw new ApiException(
          ErrorCode.INVALID_REPLICATION_FACTOR,
          "The replication factor %d is below min.insync.replicas=%d of topic %s. Lower that first."
              .formatted(factor, minIsr, topic.name()));
    }
    if (BalanceStore.listReplicationFactors(image).size() >= MAX_FACTOR_CHANGE_COUNT) {
      throw new ApiException(
          ErrorCode.POLICY_VIOLATION,
          "The replication factors of %d topics are being changed. Retry when some have completed."
              .formatted(MAX_FACTOR_CHANGE_COUNT));
    }
    changes.append(BalanceStore.createFactorRecord(topic.id(), factor));
  }

  private static long countRemainingBrokers(MetadataView image) {
    Set<Integer> drainedIds = BalanceStore.listDrainedBrokerIds(image);
    return image
        .cluster()
        .brokers()
        .streamValues()
        .filter(broker -> !drainedIds.contains(broker.id()) && !broker.isFullyCordoned())
        .count();
  }
}
