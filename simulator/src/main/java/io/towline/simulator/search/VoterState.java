package io.towline.simulator.search;

import io.towline.raft.core.model.QuorumView;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One state of one voter. The core cannot be copied, so a transition replays the inputs that first
 * led here, and its result is cached. Many states of the quorum share each of these.
 */
final class VoterState {
  /** The result of an input. */
  record Transition(VoterState next, List<Message> outputs) {}

  private enum InputKind {
    CLOCK,
    DISK,
    APPEND,
    REQUEST,
    COMPLETION,
    RESTART
  }

  private record Input(InputKind kind, long argument) {}

  private final Map<Long, VoterState> knownStates;
  private final int nodeId;
  private final Supplier<VoterProcess> replay;
  private final long fingerprint;
  private final QuorumView view;
  private final DiskImage image;
  private final boolean hasDiskTasks;
  private final Map<Input, Transition> transitions = new ConcurrentHashMap<>(2);

  private VoterState(
      Map<Long, VoterState> knownStates,
      int nodeId,
      Supplier<VoterProcess> replay,
      long fingerprint,
      VoterProcess process) {
    this.knownStates = knownStates;
    this.nodeId = nodeId;
    this.replay = replay;
    this.fingerprint = fingerprint;
    view = process.getView();
    image = process.getImage();
    hasDiskTasks = process.hasDiskTasks();
  }

  /** Starts a process. {@code knownStates} holds the states of one search, by fingerprint. */
  static Transition start(Map<Long, VoterState> knownStates, int nodeId, DiskImage image) {
    return computeTransition(knownStates, nodeId, () -> new VoterProcess(nodeId, image), _ -> {});
  }

  int getNodeId() {
    return nodeId;
  }

  long getFingerprint() {
    return fingerprint;
  }

  QuorumView getView() {
    return view;
  }

  DiskImage getImage() {
    return image;
  }

  boolean hasDiskTasks() {
    return hasDiskTasks;
  }

  Transition restart(DiskImage replacement) {
    return transitions.computeIfAbsent(
        new Input(InputKind.RESTART, Fingerprint.compute(replacement, 0)),
        _ -> start(knownStates, nodeId, replacement));
  }

  Transition advanceClock(int durationMs) {
    return applyInput(InputKind.CLOCK, durationMs, process -> process.advanceClock(durationMs));
  }

  Transition completeDiskTasks() {
    return applyInput(InputKind.DISK, 0, VoterProcess::completeDiskTasks);
  }

  Transition appendRecord() {
    return applyInput(InputKind.APPEND, 0, VoterProcess::appendRecord);
  }

  Transition receiveRequest(Message message) {
    return applyInput(
        InputKind.REQUEST, message.hash(), process -> process.receiveRequest(message));
  }

  Transition completeRequest(Message message) {
    return applyInput(
        InputKind.COMPLETION, message.hash(), process -> process.completeRequest(message));
  }

  private Transition applyInput(InputKind kind, long argument, Consumer<VoterProcess> input) {
    return transitions.computeIfAbsent(
        new Input(kind, argument), _ -> computeTransition(knownStates, nodeId, replay, input));
  }

  private static Transition computeTransition(
      Map<Long, VoterState> knownStates,
      int nodeId,
      Supplier<VoterProcess> replay,
      Consumer<VoterProcess> input) {
    VoterProcess process = replay.get();
    List<Message> outputs = process.recordOutputs();
    VoterState next =
        knownStates.computeIfAbsent(
            runInput(process, input).computeFingerprint(),
            fingerprint ->
                new VoterState(
                    knownStates,
                    nodeId,
                    () -> runInput(replay.get(), input),
                    fingerprint,
                    process));
    return new Transition(next, List.copyOf(outputs));
  }

  private static VoterProcess runInput(VoterProcess process, Consumer<VoterProcess> input) {
    input.accept(process);
    process.poll();
    return process;
  }
}
