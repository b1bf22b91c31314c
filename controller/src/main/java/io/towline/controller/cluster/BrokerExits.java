package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.config.ExtensionStore;
import org.jspecify.annotations.Nullable;

/**
 * Stores the epoch of a broker that {@link BrokerSessions#hasStopped has stopped}, by broker id, so
 * that the next active controller can tell it from an unreachable one.
 */
final class BrokerExits {
  private static final ExtensionStore STORE = ExtensionStore.createUnsharded("towline.exited.");

  private BrokerExits() {}

  static boolean hasExit(MetadataView image, Broker broker) {
    return broker.isFenced() && Long.toString(broker.epoch()).equals(findEpoch(image, broker));
  }

  /**
   * Stores the exit of {@code broker}, which has been fenced, if a partition has no leader.
   * Otherwise every ISR has another member, and no reader needs the entry.
   */
  static void appendExit(ChangeSet changes, Broker broker) {
    MetadataView image = changes.getImage();
    String epoch = Long.toString(broker.epoch());
    if (image.countPartitions(PartitionCondition.LEADERLESS) > 0
        && !epoch.equals(findEpoch(image, broker))) {
      changes.append(STORE.createRecord(Integer.toString(broker.id()), epoch));
    }
  }

  static void removeExit(ChangeSet changes, Broker broker) {
    if (findEpoch(changes.getImage(), broker) != null) {
      changes.append(STORE.createRecord(Integer.toString(broker.id()), null));
    }
  }

  private static @Nullable String findEpoch(MetadataView image, Broker broker) {
    return STORE.findValue(image, Integer.toString(broker.id()));
  }
}
