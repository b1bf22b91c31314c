package io.towline.controller.suspicion;

import io.towline.metadata.Broker;
import io.towline.metadata.collection.IntTrie;
import io.towline.protocol.extension.IncarnationIds;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The active brokers that honor a lease, as of one state of the registrations. */
final class MonitoredBrokers {
  /** All brokers of a smaller rack may be late together in an overloaded cluster. */
  private static final int MIN_FAILED_RACK_SIZE = 10;

  private static final int MIN_SILENT_PERCENT = 90;

  private final IntTrie<Broker> registrations;
  private final List<BrokerHealth> brokers = new ArrayList<>();
  private final Object2IntMap<String> brokerCountsByRack = new Object2IntOpenHashMap<>();

  MonitoredBrokers(IntTrie<Broker> registrations, Function<Broker, BrokerHealth> healthFinder) {
    this.registrations = registrations;
    for (Broker broker : registrations) {
      if (broker.isActive() && IncarnationIds.supportsLeases(broker.incarnationId())) {
        brokers.add(healthFinder.apply(broker));
        if (broker.rack() != null) {
          brokerCountsByRack.mergeInt(broker.rack(), 1, Integer::sum);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each change of a registration replaces the trie.
  boolean isCurrent(IntTrie<Broker> latestRegistrations) {
    return registrations == latestRegistrations;
  }

  List<BrokerHealth> getAll() {
    return brokers;
  }

  /** Returns 0 for a null {@code rack}. */
  int countBrokers(@Nullable String rack) {
    return brokerCountsByRack.getInt(rack);
  }

  /**
   * Returns a rack that has a minority of the brokers, nearly all of which are among {@code
   * silentBrokers}, or null. Overload does not explain that, since it delays brokers of all racks.
   */
  @Nullable String findFailedRack(List<BrokerHealth> silentBrokers) {
    var silentCountsByRack = new Object2IntOpenHashMap<String>();
    for (BrokerHealth health : silentBrokers) {
      int rackSize = countBrokers(health.rack);
      if (rackSize >= MIN_FAILED_RACK_SIZE
          && 2 * rackSize < brokers.size()
          && 100 * (silentCountsByRack.addTo(health.rack, 1) + 1)
              >= MIN_SILENT_PERCENT * rackSize) {
        return health.rack;
      }
    }
    return null;
  }
}
