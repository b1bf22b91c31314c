package io.towline.bench.quorum;

import java.io.Serializable;
import java.util.Map;
import java.util.UUID;

/** What the generator asks of a {@link BrokerHost}, which may be in another process. */
sealed interface HostCommand extends Serializable {
  int brokerId();

  /** Starts a new incarnation, after it has stopped the previous one. */
  record Start(int brokerId, String clusterId, Map<String, String> config) implements HostCommand {}

  /** Begins a controlled shutdown. */
  record Stop(int brokerId) implements HostCommand {}

  /** Suspends all I/O and timers until the next {@link Start}. */
  record Pause(int brokerId) implements HostCommand {}

  /** Queues an ISR change, whose events have {@code proposalId}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Propose(
      int brokerId,
      long proposalId,
      UUID topicId,
      int partitionIndex,
      int leaderEpoch,
      int partitionEpoch,
      int[] memberIds,
      long[] memberEpochs,
      boolean isUrgent)
      implements HostCommand {}
}
