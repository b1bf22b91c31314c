package io.towline.bench.quorum;

import io.towline.broker.replication.IsrProposals;
import io.towline.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/** The generator's side of a {@link HostedBroker}. */
final class TowlineBroker extends Broker {
  private final Simulation simulation;
  private final TowlineObserver observer;
  private final Consumer<HostCommand> host;
  private final Map<Long, Change> unansweredChanges = new HashMap<>();
  private final ArrayDeque<Change> waitingRejoins = new ArrayDeque<>();
  private long nextProposalId;

  TowlineBroker(int id, Simulation simulation, Consumer<HostCommand> host) {
    super(id);
    this.simulation = simulation;
    this.host = host;
    observer =
        new TowlineObserver(
            id, simulation, () -> simulation.controlLoop.execute(this::releaseDeferredChanges));
  }

  @Override
  TowlineObserver getObserver() {
    return observer;
  }

  @Override
  void start() {
    state = State.STARTING;
    observer.caughtUpNanos = 0;
    host.accept(
        new HostCommand.Start(
            id,
            simulation.workload.getString("cluster.id"),
            simulation.quorum.buildBrokerConfig(id)));
  }

  @Override
  void beginControlledShutdown() {
    state = State.SHUTTING_DOWN;
    host.accept(new HostCommand.Stop(id));
  }

  @Override
  void beginCrash() {
    host.accept(new HostCommand.Pause(id));
    markStopped();
  }

  @Override
  void submitChange(Change change) {
    if (change.isExpansion && !change.getPartition().reassigning) {
      waitingRejoins.add(change);
      sendRejoins();
    } else {
      sendChange(change);
    }
  }

  private void sendRejoins() {
    while (!waitingRejoins.isEmpty()
        && IsrProposals.hasRejoinCapacity(unansweredChanges.size(), simulation.brokers.size())) {
      sendChange(waitingRejoins.remove());
    }
  }

  private void sendChange(Change change) {
    change.attemptCount = 1;
    long proposalId = nextProposalId++;
    unansweredChanges.put(proposalId, change);
    if (state != State.RUNNING) {
      simulation.controlLoop.execute(() -> abandonChange(proposalId));
      return;
    }
    Partition partition = change.getPartition();
    host.accept(
        new HostCommand.Propose(
            id,
            proposalId,
            new UUID(
                partition.topicId.getMostSignificantBits(),
                partition.topicId.getLeastSignificantBits()),
            partition.index,
            change.leaderEpoch,
            change.partitionEpoch,
            change.brokerIds,
            Arrays.stream(change.brokerIds)
                .mapToLong(brokerId -> simulation.getBroker(brokerId).epoch)
                .toArray(),
            !change.isExpansion));
  }

  /** Any thread may call it. */
  void handleEvent(HostEvent.BrokerEvent event) {
    EventLoop loop = simulation.controlLoop;
    switch (event) {
      case HostEvent.Applied applied -> observer.recordProgress(applied);
      case HostEvent.Registered registered -> epoch = registered.brokerEpoch();
      case HostEvent.Unfenced _ ->
          loop.execute(() -> {
            state = State.RUNNING;
            observer.measured = true;
          });
      case HostEvent.Stopped _ -> loop.execute(this::markStopped);
      case HostEvent.Answered answer ->
          loop.execute(
              () -> recordResponse(answer.proposalId(), answer.errorCode(), answer.nanos()));
      case HostEvent.Unanswered attempt -> loop.execute(() -> countAttempt(attempt.proposalId()));
    }
  }

  private void markStopped() {
    state = State.STOPPED;
    observer.measured = false;
    stoppedNanos = System.nanoTime();
    List.copyOf(unansweredChanges.keySet()).forEach(this::abandonChange);
  }

  private void countAttempt(long proposalId) {
    Change change = unansweredChanges.get(proposalId);
    if (change != null) {
      change.attemptCount++;
    }
  }

  private void abandonChange(long proposalId) {
    recordResponse(proposalId, ErrorCode.BROKER_NOT_AVAILABLE.code(), System.nanoTime());
  }

  private void recordResponse(long proposalId, short errorCode, long responseNanos) {
    Change change = unansweredChanges.remove(proposalId);
    if (change != null) {
      simulation.tracker.recordResponse(change, normalizeErrorCode(errorCode), responseNanos);
      sendRejoins();
    }
  }
}
