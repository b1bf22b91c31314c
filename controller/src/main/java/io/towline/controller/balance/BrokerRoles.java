package io.towline.controller.balance;

import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.protocol.extension.balance.BrokerRole;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Decides which brokers are available, draining or lost. An absence counts only while at least half
 * of the broker's rack is up, so neither a zone's outage nor its gradual return starts a copy.
 */
final class BrokerRoles {
  /** A shorter absence, such as a restart, writes no record. */
  private static final long MAX_UNRECORDED_ABSENCE_MS = 60_000;

  private final long absenceTimeoutMs;
  private final long activationMs;

  /** The monotonic time from which each absence counts. */
  private final Map<Integer, Long> absenceStartsMs = new TreeMap<>();

  private final Set<Integer> recordedIds = new TreeSet<>();

  /** The brokers that have been registered in this term, and still are or still have replicas. */
  private final Set<Integer> knownIds = new TreeSet<>();

  /** Continues the absences that an earlier controller has recorded. */
  BrokerRoles(long absenceTimeoutMs, ChangeSet changes) {
    this.absenceTimeoutMs = absenceTimeoutMs;
    activationMs = changes.getMonotonicMs();
    BalanceStore.listAbsences(changes.getImage())
        .forEach((brokerId, sinceMs) -> {
          long elapsedMs = Math.clamp(changes.getWallClockMs() - sinceMs, 0, absenceTimeoutMs);
          absenceStartsMs.put(brokerId, activationMs - elapsedMs);
          recordedIds.add(brokerId);
          knownIds.add(brokerId);
        });
  }

  /** Starts, records and ends absences. */
  void updateAbsences(ChangeSet changes) {
    MetadataView image = changes.getImage();
    long nowMs = changes.getMonotonicMs();
    var majoritiesByRack = new HashMap<String, Integer>();
    for (Broker broker : image.cluster().brokers()) {
      knownIds.add(broker.id());
      int vote = !broker.isFenced() ? 1 : image.countPartitionsOfBroker(broker.id()) > 0 ? -1 : 0;
      majoritiesByRack.merge(broker.getRackName(), vote, Integer::sum);
    }
    for (int brokerId : knownIds) {
      Broker broker = image.getBroker(brokerId);
      boolean isAbsent =
          image.countPartitionsOfBroker(brokerId) > 0
              && (broker == null
                  || (broker.isFenced()
                      && majoritiesByRack.getOrDefault(broker.getRackName(), 0) >= 0));
      if (!isAbsent) {
        absenceStartsMs.remove(brokerId);
        if (recordedIds.remove(brokerId)) {
          changes.append(BalanceStore.createAbsenceRecord(brokerId, null));
        }
        continue;
      }
      long elapsedMs = nowMs - absenceStartsMs.computeIfAbsent(brokerId, _ -> nowMs);
      if (elapsedMs >= Math.min(MAX_UNRECORDED_ABSENCE_MS, absenceTimeoutMs / 4)
          && BalanceStore.hasSwitch(image)
          && recordedIds.add(brokerId)) {
        changes.append(
            BalanceStore.createAbsenceRecord(brokerId, changes.getWallClockMs() - elapsedMs));
      }
    }
    knownIds.removeIf(id -> image.getBroker(id) == null && image.countPartitionsOfBroker(id) == 0);
  }

  /** Returns the role of each registered broker, and of each known one that has replicas. */
  SortedMap<Integer, BrokerRole> computeRoles(MetadataView image, long nowMs) {
    boolean repairs = isRepairing(image);
    Set<Integer> drainedIds = BalanceStore.listDrainedBrokerIds(image);
    var brokerIds = new TreeSet<>(knownIds);
    brokerIds.addAll(drainedIds);
    image.cluster().brokers().forEach(broker -> brokerIds.add(broker.id()));
    var roles = new TreeMap<Integer, BrokerRole>();
    for (int brokerId : brokerIds) {
      Broker broker = image.getBroker(brokerId);
      boolean isCordoned = broker != null && broker.isFullyCordoned();
      BrokerRole role = BrokerRole.UNAVAILABLE;
      if (drainedIds.contains(brokerId) || (repairs && isCordoned)) {
        role = BrokerRole.DRAINING;
      } else if (broker != null && broker.isActive() && !isCordoned) {
        role = BrokerRole.AVAILABLE;
      } else if (repairs
          && nowMs - absenceStartsMs.getOrDefault(brokerId, nowMs) >= absenceTimeoutMs) {
        role = BrokerRole.LOST;
      }
      roles.put(brokerId, role);
    }
    return roles;
  }

  /** Returns the role of a broker that was unregistered before this term, unknown to the store. */
  BrokerRole getUnregisteredRole(MetadataView image, long nowMs) {
    return isRepairing(image) && nowMs - activationMs >= absenceTimeoutMs
        ? BrokerRole.LOST
        : BrokerRole.UNAVAILABLE;
  }

  /** Returns whether cordons, absences, racks and disks are acted on. */
  static boolean isRepairing(MetadataView image) {
    return BalanceStore.isEnabled(image) || BalanceStore.getRun(image) == BalanceStore.Run.COMMAND;
  }
}
