package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TopicNames;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.QuorumNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The faults that only a broker can have. Those of its machine come from the quorum's injector. */
final class BrokerFaults {
  private static final long MAX_DOWNTIME_MS = 3_000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final boolean losesDisks;
  private final Map<Integer, MemoryDisk.Backup> backups = new HashMap<>();
  private @Nullable Broker damagedBroker;
  private boolean isStopped;

  BrokerFaults(SimulatedCluster cluster, boolean losesDisks) {
    this.cluster = cluster;
    this.losesDisks = losesDisks;
    scheduler = cluster.getScheduler();
  }

  void start(int meanIntervalMs) {
    scheduler.scheduleMs(
        scheduler.getRandom().nextInt(2 * meanIntervalMs),
        () -> {
          if (!isStopped) {
            injectFault(scheduler.pickRandom(cluster.getBrokerNodes()));
            start(meanIntervalMs);
          }
        });
  }

  void stop() {
    isStopped = true;
  }

  private void injectFault(QuorumNode node) {
    SimulatedBroker broker = cluster.findBroker(node.getId());
    Broker registration =
        requireNonNull(cluster.getHistory().getLatestImage().getBroker(node.getId()));
    switch (scheduler.getRandom().nextInt(losesDisks ? 5 : 3)) {
      case 0 -> {
        if (broker != null) {
          recordFault("controlled shutdown", node);
          broker.beginShutdown(() -> scheduleRestart(node));
        }
      }
      case 1 -> {
        recordFault("broker killed and fenced at once", node);
        node.kill();
        reportExit(registration);
        scheduleRestart(node);
      }
      case 2 -> {
        recordFault("live broker reported dead", node);
        if (scheduler.getRandom().nextBoolean()) {
          isolateFromNodes(node);
        }
        reportExit(registration);
      }
      default -> damageDataDirectory(node, registration);
    }
  }

  /** Leaves {@code node} reachable only by clients, for a random time. */
  private void isolateFromNodes(QuorumNode node) {
    recordFault("broker reachable only by clients", node);
    Set<Integer> nodeIds =
        cluster.getQuorum().getNodes().stream().map(QuorumNode::getId).collect(Collectors.toSet());
    SimulatedNetwork network = cluster.getQuorum().getNetwork();
    SimulatedNetwork.BlockRule rule =
        network.block(message ->
            (message.sourceId() == node.getId() && nodeIds.contains(message.destinationId()))
                || (message.destinationId() == node.getId()
                    && nodeIds.contains(message.sourceId())));
    scheduler.scheduleMs(
        scheduler.drawLogUniform(100, MAX_DOWNTIME_MS), () -> network.unblock(rule));
  }

  /** Empties the data directory or rolls it back, on one broker at a time. */
  private void damageDataDirectory(QuorumNode node, Broker registration) {
    if (!isRepaired()) {
      return;
    }
    SimulatedBroker broker = cluster.findBroker(node.getId());
    boolean hasRecovered = broker != null && broker.getBrokerEpoch() >= 0;
    MemoryDisk.Backup backup = hasRecovered ? backups.remove(node.getId()) : null;
    if (hasRecovered && backup == null && scheduler.getRandom().nextBoolean()) {
      backups.put(node.getId(), node.createBackup(SimulatedBroker.DATA_DIRECTORY));
      // Only a witness detects a rollback within one broker epoch, which rarely lasts until the
      // next fault.
      if (scheduler.getRandom().nextInt(4) > 0) {
        scheduler.scheduleMs(
            scheduler.drawLogUniform(200, 1_000),
            () -> {
              if (!isStopped) {
                damageDataDirectory(
                    node,
                    requireNonNull(cluster.getHistory().getLatestImage().getBroker(node.getId())));
              }
            });
      }

      return;
    }
    recordFault(backup == null ? "data directory wiped" : "data directory restored", node);
    damagedBroker = registration;
    node.getMachine().getDisk().clearFaults();
    if (backup == null) {
      node.changeDisk("wipe data", disk -> disk.erase(SimulatedBroker.DATA_DIRECTORY));
      cluster.replaceDirectoryId(node.getId());
      backups.remove(node.getId());
    } else {
      node.restore(backup);
      if (scheduler.getRandom().nextBoolean()) {
        recordFault("whole volume restored with a reboot", node);
        node.losePower();
      }
    }
    if (scheduler.getRandom().nextBoolean()) {
      recordFault("power loss on all brokers with a lost disk", node);
      cluster.getBrokerNodes().forEach(QuorumNode::losePower);
      cluster.getBrokerNodes().forEach(this::scheduleRestart);
    }
    scheduleRestart(node);
  }

  /** Returns whether the last damaged broker is back, and every record has two copies again. */
  private boolean isRepaired() {
    if (damagedBroker == null) {
      return true;
    }
    MetadataImage image = cluster.getHistory().getLatestImage();
    SimulatedBroker broker = cluster.findBroker(damagedBroker.id());
    return broker != null
        && broker.getBrokerEpoch() > damagedBroker.epoch()
        && Stream.concat(
                Stream.of(
                    SimulatedCluster.DATA_TOPIC_NAME,
                    TieredWorkload.TOPIC_NAME,
                    TieredWorkload.RECREATED_TOPIC_NAME,
                    TopicNames.REMOTE_LOG_METADATA),
                TransactionClients.TOPIC_NAMES.stream())
            .flatMap(name -> Stream.ofNullable(image.getTopic(name)))
            .flatMap(topic -> topic.partitions().streamValues())
            .allMatch(partition -> partition.isr().length >= 2);
  }

  private void reportExit(Broker registration) {
    cluster.getControllers().forEach(controller -> controller.reportBrokerExit(registration));
  }

  private void scheduleRestart(QuorumNode node) {
    scheduler.scheduleMs(isStopped ? 1 : scheduler.drawLogUniform(1, MAX_DOWNTIME_MS), node::start);
  }

  private void recordFault(String name, QuorumNode node) {
    scheduler.countEvent(name);
    scheduler.trace(() -> "fault: %s on %d".formatted(name, node.getId()));
  }
}
