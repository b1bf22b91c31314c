package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.IntTrie;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The registered brokers and controllers, each in order of id.
 *
 * @param directoryOwners the broker id of each registered log directory
 */
public record Cluster(
    IntTrie<Broker> brokers,
    IntTrie<RegisterControllerRecord> controllers,
    HashTrie<Uuid, Integer> directoryOwners) {
  /** The replica count at which a partition stays writable after the loss of one broker. */
  public static final int SAFE_REPLICATION_FACTOR = 3;

  static final Cluster EMPTY =
      new Cluster(IntTrie.createEmpty(), IntTrie.createEmpty(), HashTrie.createEmpty());

  /**
   * Returns 3, or the broker count if that is lower. Stopped brokers count, so that a rolling
   * restart does not lower it.
   */
  public int getSafeReplicationFactor() {
    return Math.clamp(brokers.size(), 1, SAFE_REPLICATION_FACTOR);
  }

  /** Returns whether a controller is registered, and {@code filter} accepts each incarnation id. */
  public boolean hasOnlyControllersMatching(Predicate<Uuid> filter) {
    return controllers.size() > 0
        && controllers
            .streamValues()
            .allMatch(controller -> filter.test(controller.incarnationId()));
  }

  Cluster replay(RegisterBrokerRecord record, long offset) {
    return replaceBroker(record.brokerId(), Broker.fromRecord(record, offset));
  }

  Cluster replay(BrokerRegistrationChangeRecord record) {
    return replaceBroker(
        record.brokerId(), requireBroker(record.brokerId(), record.brokerEpoch()).merge(record));
  }

  Cluster replay(UnregisterBrokerRecord record) {
    return replaceBroker(requireBroker(record.brokerId(), record.brokerEpoch()).id(), null);
  }

  Cluster replayFencing(int brokerId, long brokerEpoch, byte change) {
    return replay(
        new BrokerRegistrationChangeRecord(
            brokerId, brokerEpoch, change, (byte) 0, List.of(), null));
  }

  Cluster replay(RegisterControllerRecord record) {
    return new Cluster(brokers, controllers.with(record.controllerId(), record), directoryOwners);
  }

  Cluster replay(UnregisterControllerRecord record) {
    if (controllers.get(record.controllerId()) == null) {
      throw new ReplayException("Controller %d is not registered".formatted(record.controllerId()));
    }
    return new Cluster(brokers, controllers.with(record.controllerId(), null), directoryOwners);
  }

  private Broker requireBroker(int brokerId, long brokerEpoch) {
    Broker broker = brokers.get(brokerId);
    if (broker == null || broker.epoch() != brokerEpoch) {
      throw new ReplayException(
          "Broker %d is not registered with epoch %d".formatted(brokerId, brokerEpoch));
    }
    return broker;
  }

  private Cluster replaceBroker(int brokerId, @Nullable Broker broker) {
    Broker previous = brokers.get(brokerId);
    List<Uuid> previousDirectories = previous == null ? List.of() : previous.logDirs();
    List<Uuid> directories = broker == null ? List.of() : broker.logDirs();
    HashTrie<Uuid, Integer> owners = directoryOwners;
    if (!previousDirectories.equals(directories)) {
      for (Uuid directoryId : previousDirectories) {
        owners = owners.with(directoryId, null);
      }
      for (Uuid directoryId : directories) {
        if (owners.containsKey(directoryId)) {
          throw new ReplayException(
              "Directory %s of broker %d already belongs to broker %d"
                  .formatted(directoryId, brokerId, owners.get(directoryId)));
        }
        owners = owners.with(directoryId, brokerId);
      }
    }
    return new Cluster(brokers.with(brokerId, broker), controllers, owners);
  }
}
