package io.towline.bench.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.broker.replication.AlterPartitionSender;
import io.towline.config.Config;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.AlterPartitionRequest.BrokerState;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Starts and stops the {@link TowlineNode}s of one broker id, and passes them its ISR changes. */
final class TowlineBroker extends Broker {
  private final Simulation simulation;
  private final TowlineObserver observer;
  private final MetaProperties identity;
  private final Disk disk;

  /** The node's thread reads it. */
  private final Set<Change> unansweredChanges = ConcurrentHashMap.newKeySet();

  private volatile @Nullable TowlineNode node;
  private volatile CompletableFuture<Void> resumption = new CompletableFuture<>();

  TowlineBroker(int id, Simulation simulation, Disk disk) {
    super(id);
    this.simulation = simulation;
    this.disk = disk;
    observer =
        new TowlineObserver(
            id, simulation, () -> simulation.controlLoop.execute(this::releaseDeferredChanges));
    identity =
        new MetaProperties(
            simulation.workload.getString("cluster.id"), id, Uuid.generate(new Random()));
  }

  @Override
  TowlineObserver getObserver() {
    return observer;
  }

  @Override
  void start() {
    state = State.STARTING;
    runTransition(
        () -> {
          stopNode();
          startNode();
        },
        () -> {
          state = State.RUNNING;
          observer.measured = true;
        });
  }

  @Override
  void beginControlledShutdown() {
    state = State.SHUTTING_DOWN;
    runTransition(this::stopNode, this::markStopped);
  }

  @Override
  void beginCrash() {
    resumption = new CompletableFuture<>();
    requireNonNull(node).pauseUntil(resumption);
    observer.measured = false;
    markStopped();
  }

  @Override
  void submitChange(Change change) {
    change.attemptCount = 1;
    unansweredChanges.add(change);
    if (state != State.RUNNING) {
      simulation.controlLoop.execute(() -> abandonChange(change));
      return;
    }
    Partition partition = change.getPartition();
    var topicId =
        new Uuid(
            partition.topicId.getMostSignificantBits(),
            partition.topicId.getLeastSignificantBits());
    List<BrokerState> members =
        Arrays.stream(change.brokerIds)
            .mapToObj(brokerId -> new BrokerState(brokerId, simulation.getBroker(brokerId).epoch))
            .toList();
    requireNonNull(node)
        .submitProposal(
            new PendingChange(
                this,
                change,
                new PartitionId(topicId, partition.index),
                new IsrProposal(
                    change.leaderEpoch, change.partitionEpoch, members, !change.isExpansion)));
  }

  /**
   * Runs {@code blockingStep} on another thread, and then {@code completion} on the control loop.
   */
  private void runTransition(Runnable blockingStep, Runnable completion) {
    Thread.startVirtualThread(() -> {
      blockingStep.run();
      simulation.controlLoop.execute(completion);
    });
  }

  private void startNode() {
    try {
      var config = new Config("broker " + id, simulation.quorum.buildBrokerConfig(id));
      var started = new TowlineNode(this, config, identity, disk);
      node = started;
      started.joinCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stopNode() {
    TowlineNode stopping = node;
    if (stopping != null) {
      // The shutdown precedes the resumption, so that a crashed incarnation is never unfenced.
      CompletableFuture<Void> shutdown = stopping.lifecycle.stop();
      resumption.complete(null);
      shutdown.join();
      observer.measured = false;
      stopping.close();
      observer.caughtUpNanos = 0;
      node = null;
    }
  }

  private void markStopped() {
    state = State.STOPPED;
    stoppedNanos = System.nanoTime();
    List.copyOf(unansweredChanges).forEach(this::abandonChange);
  }

  private void abandonChange(Change change) {
    recordResponse(change, ErrorCode.BROKER_NOT_AVAILABLE.code(), System.nanoTime());
  }

  private void recordResponse(Change change, short errorCode, long responseNanos) {
    if (unansweredChanges.remove(change)) {
      simulation.tracker.recordResponse(change, normalizeErrorCode(errorCode), responseNanos);
    }
  }

  private record PendingChange(
      TowlineBroker broker, Change change, PartitionId partitionId, IsrProposal proposal)
      implements AlterPartitionSender.Pending {
    @Override
    public boolean isPending() {
      return broker.unansweredChanges.contains(change);
    }

    @Override
    public void recordUnanswered() {
      broker.simulation.controlLoop.execute(() -> change.attemptCount++);
    }

    @Override
    public void complete(AlterPartitionResponse.Partition result) {
      long responseNanos = System.nanoTime();
      broker.simulation.controlLoop.execute(
          () -> broker.recordResponse(change, result.errorCode(), responseNanos));
    }
  }
}
