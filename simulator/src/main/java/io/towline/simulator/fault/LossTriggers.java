package io.towline.simulator.fault;

import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.model.QuorumView;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork.Message;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Watches the messages, and makes a voter lose data right after it has made a promise. */
final class LossTriggers {
  /** The events that a disk loss follows. */
  private enum Trigger {
    /** A voter has acknowledged a record that is not committed yet. */
    ACKNOWLEDGEMENT,
    /** A voter has asked for binding votes, or granted a vote or a pre-vote. */
    VOTE,
    /** A voter has sent a message to one that is recovering. */
    SURVEY,
    /** The leader has advanced its high watermark. */
    COMMIT,
    /** The leader has advanced its high watermark while a voter is recovering. */
    COMMIT_DURING_RECOVERY,
    /** A voter has recovered, so that any voter may lose its disk. */
    END_OF_RECOVERY
  }

  private final QuorumCluster cluster;
  private final FaultInjector faults;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final DiskLosses losses;
  private final List<Trigger> triggers = new ArrayList<>();
  private final SlowLinks links;
  private final Set<Integer> recoveringIds = new HashSet<>();
  private final long maxPauseMs;
  private final double blockProbability;
  private long commitOffset;

  /** One trigger is active at a time, so that a frequent one does not use up the minority. */
  private int triggerIndex;

  private long activeFromMs;
  private long activeUntilMs;

  LossTriggers(QuorumCluster cluster, FaultInjector faults, DiskLosses losses, SlowLinks links) {
    this.cluster = cluster;
    this.faults = faults;
    this.losses = losses;
    this.links = links;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      triggers.add(scheduler.pickRandom(List.of(Trigger.values())));
    }
    maxPauseMs = scheduler.drawLogUniform(10, 2000);
    blockProbability = random.nextDouble();
  }

  void start() {
    // The sender publishes its view at the end of its step.
    cluster
        .getNetwork()
        .addSendListener(message -> scheduler.scheduleUs(0, () -> handleMessage(message)));
  }

  private void handleMessage(Message message) {
    if (faults.isStopped()
        || !isController(message.sourceId())
        || !isController(message.destinationId())) {
      return;
    }
    QuorumNode sender = cluster.getNode(message.sourceId());
    if (sender.findHost() == null) {
      return;
    }
    handleView(sender, sender.getView());
    if (isUncommittedAcknowledgement(message)) {
      scheduleLoss(Trigger.ACKNOWLEDGEMENT, sender);
    } else if (isVote(message)) {
      scheduleLoss(Trigger.VOTE, sender);
    } else if (recoveringIds.contains(message.destinationId())
        && !recoveringIds.contains(message.sourceId())) {
      scheduleLoss(Trigger.SURVEY, sender);
    }
  }

  private void handleView(QuorumNode node, QuorumView view) {
    if (view.recoveryPhase().isRecovering()) {
      recoveringIds.add(node.getId());
    } else if (recoveringIds.remove(node.getId())) {
      scheduleLoss(Trigger.END_OF_RECOVERY, scheduler.pickRandom(cluster.getNodes()));
    }
    if (view.highWatermark() > commitOffset) {
      commitOffset = view.highWatermark();
      scheduleLoss(recoveringIds.isEmpty() ? Trigger.COMMIT : Trigger.COMMIT_DURING_RECOVERY, node);
    }
  }

  private void scheduleLoss(Trigger trigger, QuorumNode node) {
    if (scheduler.getNowMs() >= activeUntilMs) {
      activateNextTrigger();
    }
    if (trigger == triggers.get(triggerIndex) && scheduler.getNowMs() >= activeFromMs) {
      scheduler.scheduleUs(scheduler.drawLogUniform(10, 500_000), () -> injectLoss(trigger, node));
      activateNextTrigger();
    }
  }

  private void activateNextTrigger() {
    triggerIndex = (triggerIndex + 1) % triggers.size();
    activeFromMs = scheduler.getNowMs() + (random.nextBoolean() ? random.nextLong(maxPauseMs) : 0);
    activeUntilMs = activeFromMs + scheduler.drawLogUniform(300, 3000);
  }

  private void injectLoss(Trigger trigger, QuorumNode node) {
    if (losses.tryInject(node, "disk lost after " + trigger)
        && random.nextDouble() < blockProbability) {
      links.blockLinks(node);
    }
  }

  private boolean isController(int machineId) {
    return machineId != QuorumCluster.CLIENT_ID && cluster.getNode(machineId).isController();
  }

  private boolean isUncommittedAcknowledgement(Message message) {
    return message.body() instanceof FetchRequest fetch
        && fetch.getSenderId() >= 0
        && fetch.topics().getFirst().partitions().getFirst().fetchOffset() > commitOffset;
  }

  private static boolean isVote(Message message) {
    return switch (message.body()) {
      case VoteRequest request -> !request.topics().getFirst().partitions().getFirst().preVote();
      case VoteResponse response ->
          response.topics().stream().anyMatch(topic -> topic.partitions().getFirst().voteGranted());
      case null, default -> false;
    };
  }
}
