package io.towline.bench.quorum;

import java.io.Serializable;

/** What a {@link BrokerHost} reports. All processes of a machine share {@code System.nanoTime}. */
sealed interface HostEvent extends Serializable {
  /** An event of one broker. */
  sealed interface BrokerEvent extends HostEvent {
    int brokerId();
  }

  record Registered(int brokerId, long brokerEpoch) implements BrokerEvent {}

  record Unfenced(int brokerId) implements BrokerEvent {}

  /** The controlled shutdown of a {@link HostCommand.Stop} has ended. */
  record Stopped(int brokerId) implements BrokerEvent {}

  /** The records below {@code offset} are visible. The bytes count from the previous event. */
  record Applied(
      int brokerId, long offset, long highWatermark, long nanos, long logBytes, long snapshotBytes)
      implements BrokerEvent {}

  record Answered(int brokerId, long proposalId, short errorCode, long nanos)
      implements BrokerEvent {}

  /** An attempt has ended without a result. */
  record Unanswered(int brokerId, long proposalId) implements BrokerEvent {}

  record LeaderSeen(int leaderId, int epoch) implements HostEvent {}

  /** Another process has this committed batch, as {@link Batch#toString} describes it. */
  record Committed(long baseOffset, String description) implements HostEvent {}

  record Violation(String message) implements HostEvent {}
}
