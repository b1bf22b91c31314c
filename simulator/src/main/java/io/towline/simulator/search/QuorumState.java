package io.towline.simulator.search;

import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RecoveryPhase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Three voters, the messages between them and the active faults, with a deterministic schedule. */
final class QuorumState {
  private static final int NO_NODE = 0;
  private static final Comparator<Call> LINK_ORDER =
      Comparator.comparingInt((Call call) -> call.message.clientId())
          .thenComparingInt(call -> call.message.serverId());

  private enum Stage {
    TO_SERVER,
    AT_SERVER,
    /** The response is on its way. Without one, the client is about to see a disconnection. */
    TO_CLIENT
  }

  /** A request that has not completed. One whose client has restarted is still delivered. */
  private record Call(Message message, Stage stage, boolean hasClientRestarted) {}

  private final List<VoterState> voters = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private Promises promises = Promises.NONE;
  private NetworkFault networkFault = NetworkFault.NONE;
  private int stalledNodeId = NO_NODE;
  private int unrecoveredNodeId = NO_NODE;
  private int nextTimerIndex;

  /** Starts three voters on empty disks. */
  QuorumState(Map<Long, VoterState> knownStates) {
    for (int nodeId : VoterProcess.VOTER_IDS) {
      VoterState.Transition start = VoterState.start(knownStates, nodeId, DiskImage.EMPTY);
      voters.add(start.next());
      applyTransition(start);
    }
  }

  QuorumState(QuorumState original) {
    voters.addAll(original.voters);
    calls.addAll(original.calls);
    promises = original.promises;
    networkFault = original.networkFault;
    stalledNodeId = original.stalledNodeId;
    unrecoveredNodeId = original.unrecoveredNodeId;
    nextTimerIndex = original.nextTimerIndex;
  }

  VoterState getVoter(int nodeId) {
    return voters.get(nodeId - 1);
  }

  long computeFingerprint() {
    long hash = promises.electedEpochs();
    hash = Fingerprint.combine(Fingerprint.combine(0, hash), promises.commitPoint().endOffset());
    hash = Fingerprint.combine(hash, promises.commitPoint().epoch());
    hash = Fingerprint.combine(hash, NetworkFault.ALL.indexOf(networkFault));
    hash = Fingerprint.combine(hash, stalledNodeId);
    hash = Fingerprint.combine(hash, unrecoveredNodeId);
    hash = Fingerprint.combine(hash, nextTimerIndex);
    for (VoterState voter : voters) {
      hash = Fingerprint.combine(hash, voter.getFingerprint());
    }
    for (Call call : calls) {
      hash = Fingerprint.combine(hash, call.message.hash());
      hash = Fingerprint.combine(hash, call.stage.name().hashCode());
      hash = Fingerprint.combine(hash, Boolean.hashCode(call.hasClientRestarted));
    }
    return hash;
  }

  /** Completes one group of disk tasks, or else delivers one message. Returns false if idle. */
  boolean runStep() {
    for (VoterState voter : voters) {
      if (voter.hasDiskTasks() && voter.getNodeId() != stalledNodeId) {
        applyTransition(voter.completeDiskTasks());
        return true;
      }
    }
    for (int index = 0; index < calls.size(); index++) {
      if (tryDeliver(index)) {
        return true;
      }
    }
    return false;
  }

  /** Lets the short timers of the next voter in turn expire. */
  void expireShortTimers() {
    VoterState voter = voters.get(nextTimerIndex);
    nextTimerIndex = (nextTimerIndex + 1) % voters.size();
    // A voter with a stalled disk would otherwise queue its retries without bound.
    if (!voter.hasDiskTasks()) {
      applyTransition(voter.advanceClock(VoterProcess.SHORT_TIMER_MS));
    }
  }

  void setNetworkFault(NetworkFault fault) {
    networkFault = fault;
  }

  /** Stalls the node's disk instead of any other, or ends its stall. */
  void toggleDiskStall(int nodeId) {
    stalledNodeId = stalledNodeId == nodeId ? NO_NODE : nodeId;
  }

  /** Returns whether every other voter has recovered from its last loss of data. */
  boolean canLoseData(int nodeId) {
    return unrecoveredNodeId == NO_NODE || unrecoveredNodeId == nodeId;
  }

  void restartWithLoss(int nodeId, DiskImage image) {
    unrecoveredNodeId = nodeId;
    restart(nodeId, image);
  }

  void restart(int nodeId, DiskImage image) {
    calls.replaceAll(call -> {
      boolean isServer = call.message.serverId() == nodeId;
      return new Call(
          call.message,
          isServer ? Stage.TO_CLIENT : call.stage,
          call.hasClientRestarted || call.message.clientId() == nodeId);
    });
    if (stalledNodeId == nodeId) {
      stalledNodeId = NO_NODE;
    }
    applyTransition(getVoter(nodeId).restart(image));
  }

  /** Replaces a voter's state, sends its messages, and checks the result. */
  void applyTransition(VoterState.Transition transition) {
    int nodeId = transition.next().getNodeId();
    QuorumView view = transition.next().getView();
    QuorumView previous = voters.set(nodeId - 1, transition.next()).getView();
    transition.outputs().forEach(this::sendMessage);
    calls.removeIf(call -> call.hasClientRestarted && call.stage == Stage.TO_CLIENT);
    calls.sort(LINK_ORDER);
    if (nodeId == unrecoveredNodeId
        && view.recoveryPhase() == RecoveryPhase.CURRENT
        && view.recoveryStatus() == null) {
      unrecoveredNodeId = NO_NODE;
    }
    promises = promises.recordView(nodeId, previous, view);
    promises.checkInvariant(voters);
  }

  private void sendMessage(Message message) {
    if (message.response() == null) {
      calls.add(new Call(message, Stage.TO_SERVER, false));
      return;
    }
    for (int index = 0; index < calls.size(); index++) {
      Call call = calls.get(index);
      if (call.stage == Stage.AT_SERVER && call.message.requestHash() == message.requestHash()) {
        calls.set(index, new Call(message, Stage.TO_CLIENT, call.hasClientRestarted));
        return;
      }
    }
    throw new IllegalStateException("No request awaits the response " + message);
  }

  /** A delayed call fails once its client repeats it, so that the number of states is finite. */
  private boolean isRepeated(int index) {
    long requestHash = calls.get(index).message.requestHash();
    return calls.subList(index + 1, calls.size()).stream()
        .anyMatch(later -> later.message.requestHash() == requestHash);
  }

  private boolean isBehindStalledCall(Call call) {
    return call.stage == Stage.TO_SERVER
        && call.message.serverId() == stalledNodeId
        && calls.stream()
            .anyMatch(other ->
                other.stage == Stage.AT_SERVER
                    && other.message.requestHash() == call.message.requestHash());
  }

  private boolean tryDeliver(int index) {
    Call call = calls.get(index);
    Message message = call.message;
    boolean isAffected =
        call.stage == Stage.TO_SERVER
            ? networkFault.affects(message.clientId(), message.serverId())
            : networkFault.affects(message.serverId(), message.clientId());
    boolean isDelayed =
        isAffected
            ? networkFault.kind() != NetworkFault.Kind.DISCONNECTED_NODE
            : isBehindStalledCall(call);
    if (call.stage == Stage.AT_SERVER || (isDelayed && !isRepeated(index))) {
      return false;
    }
    boolean hasFailed = isAffected || isDelayed;
    if (call.stage == Stage.TO_SERVER && !hasFailed) {
      calls.set(index, new Call(message, Stage.AT_SERVER, call.hasClientRestarted));
      applyTransition(getVoter(message.serverId()).receiveRequest(message));
    } else if (!calls.remove(index).hasClientRestarted) {
      applyTransition(
          getVoter(message.clientId())
              .completeRequest(hasFailed ? message.withoutResponse() : message));
    }
    return true;
  }
}
