package io.towline.simulator.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The faults that a simulation can inject. */
public enum FaultKind {
  KILL,
  CLEAN_SHUTDOWN,
  POWER_LOSS,
  POWER_LOSS_ON_ALL,
  /** Each host reboots with a probability of one half, which erases a witness in memory. */
  REBOOT_OF_SEVERAL,
  /** A kill or power loss between two file operations. */
  CRASH_DURING_WRITE,
  PAUSE,
  PARTITION,
  ONE_WAY_PARTITION,
  SINGLE_LINK_FAILURE,
  MESSAGE_LOSS,
  DELAY_SPIKES,
  CONNECTION_RESET,
  DISK_STALL,
  SLOW_STATE_MACHINE,
  WALL_CLOCK_JUMP,
  LEADER_TRANSFER,
  VOTER_CHANGE,
  FAILED_SYNC,
  FULL_DISK,
  /** A sync that reports success without storing its bytes, followed by a power loss. */
  LOST_WRITE,
  BIT_FLIP,
  TRUNCATED_FILE,
  WIPED_DISK,
  RESTORED_DISK,
  /** A restored directory on a rebooted host, with no witness that shows the rollback. */
  RESTORED_VOLUME,
  LOST_WITNESS,
  ALL_WITNESSES_LOST,
  /** More than the quorum promises to survive: it may wait for an operator, but loses nothing. */
  MAJORITY_WIPED;

  /**
   * Draws a subset of the faults that need no operator, because a run with few kinds goes deeper
   * into each than one with all.
   */
  public static List<FaultKind> drawSubset(RandomGenerator random) {
    var kinds = new ArrayList<>(EnumSet.complementOf(EnumSet.of(MAJORITY_WIPED)));
    Collections.shuffle(kinds, random);
    List<FaultKind> drawn = new ArrayList<>(kinds.subList(0, random.nextInt(2, 12)));
    drawn.add(VOTER_CHANGE);
    return drawn;
  }
}
