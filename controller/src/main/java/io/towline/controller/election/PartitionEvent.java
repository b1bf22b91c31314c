package io.towline.controller.election;

import io.towline.protocol.Uuid;

/** A cause of a partition change. {@link PartitionTransition} computes its result. */
public sealed interface PartitionEvent {
  /** Holds {@code election}, and completes a reassignment that needs no further replica. */
  record Elect(Election election, MoveCause cause) implements PartitionEvent {
    public Elect(Election election) {
      this(election, MoveCause.OPTIONAL);
    }
  }

  /** Makes {@code brokerId}, whose log has won a comparison, the only member of the ISR. */
  record ElectCompared(int brokerId) implements PartitionEvent {}

  /** Sets the ISR, and elects {@code leaderId} unless it ranks below the leader. */
  record MoveLeader(int leaderId, int[] isr, MoveCause cause) implements PartitionEvent {}

  /**
   * Shrinks the ISR to {@code isr}.
   *
   * @param departingIds the brokers that are not electable, although their registrations are active
   * @param hasBacklog whether the replicas outside the ISR must wait for its last member, whose
   *     {@code acks=1} records they lack. See {@link UnlistedReplicas#findBacklogBroker}.
   */
  record ShrinkIsr(int[] isr, int[] departingIds, boolean hasBacklog) implements PartitionEvent {}

  /**
   * Takes {@code brokerId} out of the ISR and the ELR, because it may have lost records.
   *
   * @param isLogLost whether its log is known to be gone, so that it also leaves an ISR of one if
   *     the ELR feature is off
   */
  record DistrustReplica(int brokerId, boolean isLogLost) implements PartitionEvent {}

  /**
   * Applies the leader's proposal. One that removes no member lets a reassignment remove the
   * leader, which has found its {@code acks=1} records in the ISR.
   *
   * @param bumpsPartitionEpoch whether an unchanged ISR is written too
   */
  record AlterIsr(int[] isr, byte recoveryState, boolean bumpsPartitionEpoch)
      implements PartitionEvent {}

  /** Writes the unchanged ISR, which invalidates the leader's unanswered proposals. */
  record BumpPartitionEpoch() implements PartitionEvent {}

  /** Starts, retargets or cancels a reassignment. */
  record Assign(int[] replicas, int[] adding, int[] removing, int[] isr, Election election)
      implements PartitionEvent {}

  /** Moves the replica of {@code brokerId}, which leaves the ISR if the directory is offline. */
  record AssignDirectory(int brokerId, Uuid directoryId) implements PartitionEvent {}
}
