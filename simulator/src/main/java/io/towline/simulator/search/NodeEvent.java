package io.towline.simulator.search;

import io.towline.raft.core.model.RoleName;

/** What can happen to one voter outside the deterministic schedule. */
enum NodeEvent {
  APPEND,
  /** Every timer of this voter expires, while no time passes on the others. */
  TIMEOUT,
  TOGGLE_DISK_STALL,
  RESTART,
  REBOOT,
  WIPED_DISK,
  /** The directory returns to its backup, and the witness stays. */
  RESTORED_DISK,
  /** The directory returns to its backup, and the host reboots. */
  RESTORED_VOLUME;

  boolean isPossible(QuorumState state, int nodeId) {
    return switch (this) {
      case APPEND -> state.getVoter(nodeId).getView().role() == RoleName.LEADER;
      case TIMEOUT, TOGGLE_DISK_STALL, RESTART, REBOOT -> true;
      case WIPED_DISK, RESTORED_DISK, RESTORED_VOLUME -> state.canLoseData(nodeId);
    };
  }

  void apply(QuorumState state, int nodeId, DiskImage backup) {
    VoterState voter = state.getVoter(nodeId);
    DiskImage image = voter.getImage();
    switch (this) {
      case APPEND -> state.applyTransition(voter.appendRecord());
      case TIMEOUT -> state.applyTransition(voter.advanceClock(VoterProcess.LONG_TIMER_MS));
      case TOGGLE_DISK_STALL -> state.toggleDiskStall(nodeId);
      case RESTART -> state.restart(nodeId, image);
      case REBOOT -> state.restart(nodeId, image.eraseMemory());
      case WIPED_DISK -> state.restartWithLoss(nodeId, DiskImage.EMPTY);
      case RESTORED_DISK -> state.restartWithLoss(nodeId, backup.withWitness(image.witness()));
      case RESTORED_VOLUME -> state.restartWithLoss(nodeId, backup.eraseMemory());
    }
  }
}
