package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.CoalescedTask;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.BrokerSweeps;
import io.towline.controller.partition.LeaderElections;
import io.towline.controller.suspicion.FailureDetector;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.node.Responsiveness;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes stopping brokers out of their leaderships and ISRs, and releases them once the other
 * brokers have applied that. The state lasts for one term: a successor repeats the work at the
 * broker's next heartbeat. See journal/decisions/controller/bounded-steps.md.
 */
public final class ControlledShutdowns {
  private static final Logger LOG = LoggerFactory.getLogger(ControlledShutdowns.class);

  /** Up to this size, a heartbeat makes the changes itself, and gets the response of stock. */
  private static final int MAX_INLINE_PARTITION_COUNT = 100;

  /** The progress of a shutdown, which {@link BrokerSession} stores. */
  enum Phase {
    NONE,
    REQUESTED,
    SWEEPING,
    /** The broker leads nothing, and no election or proposal can add it to an ISR again. */
    SWEPT
  }

  private final BrokerSessions sessions;
  private final BrokerFencing fencing;
  private final LeaderElections elections;
  private final FailureDetector failureDetector;
  private final BrokerSweeps sweeps;
  private final CoalescedTask entryTask;

  /** The brokers whose requests {@link #entryTask} has yet to handle. */
  private final IntLinkedOpenHashSet requestingIds = new IntLinkedOpenHashSet();

  /** The awaited broker with the lowest applied offset at the last search, or -1. */
  private int slowestBrokerId = -1;

  public ControlledShutdowns(
      BrokerSessions sessions,
      BrokerFencing fencing,
      LeaderElections elections,
      ControllerEngine engine,
      FailureDetector failureDetector) {
    this.sessions = sessions;
    this.fencing = fencing;
    this.elections = elections;
    this.failureDetector = failureDetector;
    sweeps = new BrokerSweeps(engine, "remove stopping brokers", new ShutdownVisitor());
    entryTask = new CoalescedTask(engine, "begin shutdowns", Priority.FAILOVER, this::runEntryStep);
  }

  /** Begins a term as the active controller. */
  public void activate() {
    requestingIds.clear();
    sweeps.clear();
  }

  /** Handles a heartbeat of an unfenced, stopping broker, and returns whether it is released. */
  boolean advanceShutdown(ChangeSet changes, Broker broker) {
    MetadataView image = changes.getImage();
    BrokerSession session = sessions.getSession(broker);
    if (session.shutdownPhase != Phase.SWEPT) {
      if (session.shutdownPhase == Phase.SWEEPING) {
        sweeps.submitTasks();
        return false;
      }
      if (image.countPartitionsOfBroker(broker.id()) > MAX_INLINE_PARTITION_COUNT) {
        session.shutdownPhase = Phase.REQUESTED;
        requestingIds.add(broker.id());
        entryTask.submit();
        return false;
      }
      if (LeaderElections.leadsAnyPartition(image, broker.id())) {
        enterShutdown(changes, broker, /* includesAllTopics= */ true);
        session.shutdownOffset = image.endOffset() - 1;
        session.shutdownPhase = Phase.SWEPT;
        return false;
      }
      elections.removeFromIsrs(changes, broker.id());
      session.shutdownPhase = broker.isInControlledShutdown() ? Phase.SWEPT : Phase.NONE;
    }
    if (broker.isInControlledShutdown()) {
      if (session.appliedOffset < session.shutdownOffset
          || !isAppliedByActiveBrokers(image, session.shutdownOffset)) {
        return false;
      }
      // Any other release proves nothing: the broker may still act on outdated leaderships.
      session.hasStopped = true;
    }
    fencing.appendFence(changes, broker, 0, "its controlled shutdown is complete");
    return true;
  }

  private boolean runEntryStep(ChangeSet changes) {
    boolean hasScannedPartitions = false;
    while (!requestingIds.isEmpty() && !hasScannedPartitions) {
      Broker broker = changes.getImage().getBroker(requestingIds.removeFirstInt());
      if (broker != null
          && !broker.isFenced()
          && sessions.getSession(broker).shutdownPhase == Phase.REQUESTED) {
        hasScannedPartitions = enterShutdown(changes, broker, /* includesAllTopics= */ false);
        sessions.getSession(broker).shutdownPhase = Phase.SWEEPING;
        sweeps.addGroupMember(broker.id());
      }
    }
    sweeps.submitTasks();
    return !requestingIds.isEmpty();
  }

  /**
   * Makes {@code broker} unelectable, and takes it out of the ISRs of its topics with an {@code
   * acks=1} backlog. Those cannot wait for the sweep: from now on any change of a partition
   * replaces this leader, and only this one marks the backlog.
   *
   * @return whether it has scanned the broker's partitions
   */
  private boolean enterShutdown(ChangeSet changes, Broker broker, boolean includesAllTopics) {
    MetadataView image = changes.getImage();
    BrokerHeartbeatRequest request = requireNonNull(sessions.getSession(broker).directHeartbeat);
    // A Towline broker adds the ids of those topics to offlineLogDirs.
    Set<Uuid> backlogTopicIds =
        request.offlineLogDirs().stream()
            .filter(id -> image.getTopic(id) != null)
            .collect(Collectors.toSet());
    List<PartitionEntry> entries =
        includesAllTopics || !backlogTopicIds.isEmpty()
            ? image.getPartitionsOfBroker(broker.id()).stream()
                .filter(entry -> includesAllTopics || backlogTopicIds.contains(entry.topic().id()))
                .toList()
            : List.of();
    // The mark needs an ISR without the brokers that stopped earlier.
    List<PartitionEntry> currentEntries =
        entries.stream().map(entry -> removeStoppingBrokers(changes, entry)).toList();
    if (!broker.isInControlledShutdown()) {
      LOG.info("Broker {} (epoch {}) begins a controlled shutdown", broker.id(), broker.epoch());
      changes.append(
          BrokerFencing.beginChange(broker)
              .setInControlledShutdown(BrokerRegistrationChangeRecord.ENTER_CONTROLLED_SHUTDOWN)
              .build());
    }
    for (PartitionEntry entry : currentEntries) {
      elections.removeFromIsr(
          changes, entry, broker.id(), backlogTopicIds.contains(entry.topic().id()));
    }
    return includesAllTopics || !backlogTopicIds.isEmpty();
  }

  /** Returns the next state. The leader leaves last, so that it stays eligible if all stop. */
  private PartitionEntry removeStoppingBrokers(ChangeSet changes, PartitionEntry entry) {
    Partition partition = entry.partition();
    PartitionEntry current = entry;
    for (int brokerId : partition.isr()) {
      if (brokerId != partition.leader() && isSweeping(changes.getImage(), brokerId)) {
        current = elections.removeFromIsr(changes, current, brokerId, /* hasBacklog= */ false);
      }
    }
    return isSweeping(changes.getImage(), partition.leader())
        ? elections.removeFromIsr(changes, current, partition.leader(), /* hasBacklog= */ false)
        : current;
  }

  private boolean isSweeping(MetadataView image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null
        && broker.isInControlledShutdown()
        && !broker.isFenced()
        && sessions.getSession(broker).shutdownPhase == Phase.SWEEPING;
  }

  /** Each stopping broker asks every 20 ms, so this searches only if the slowest has caught up. */
  private boolean isAppliedByActiveBrokers(MetadataView image, long offset) {
    if (getAwaitedOffset(image.getBroker(slowestBrokerId)) >= offset) {
      slowestBrokerId =
          image
              .cluster()
              .brokers()
              .streamValues()
              .min(Comparator.comparingLong(this::getAwaitedOffset))
              .map(Broker::id)
              .orElse(-1);
    }
    return getAwaitedOffset(image.getBroker(slowestBrokerId)) >= offset;
  }

  /** Returns the applied offset of {@code broker}, or the maximum if no shutdown waits for it. */
  private long getAwaitedOffset(@Nullable Broker broker) {
    return broker != null
            && broker.isActive()
            && failureDetector.getResponsiveness(broker.id()) != Responsiveness.UNRESPONSIVE
        ? sessions.getSession(broker).appliedOffset
        : Long.MAX_VALUE;
  }

  private final class ShutdownVisitor implements BrokerSweeps.Visitor {
    @Override
    public boolean isFailed(MetadataView image, int brokerId) {
      return isSweeping(image, brokerId);
    }

    @Override
    public void visitPartition(ChangeSet changes, PartitionEntry entry) {
      removeStoppingBrokers(changes, entry);
    }

    /** Scans the partitions once more, because a failed step of a pass skips some. */
    @Override
    public void handleBroker(ChangeSet changes, int brokerId) {
      MetadataView image = changes.getImage();
      Broker broker = image.getBroker(brokerId);
      if (broker == null) {
        return;
      }
      BrokerSession session = sessions.getSession(broker);
      boolean isSweeping = isSweeping(image, brokerId);
      // After an error or a fence, the next heartbeat that asks for a shutdown starts again.
      session.shutdownPhase = Phase.NONE;
      if (isSweeping) {
        elections.removeFromIsrs(changes, brokerId);
        session.shutdownOffset = image.endOffset() - 1;
        session.shutdownPhase = Phase.SWEPT;
      }
    }

    @Override
    public void finishBroker(ChangeSet changes, int brokerId) {
      handleBroker(changes, brokerId);
    }
  }
}
