package io.towline.protocol.extension.balance;

import java.util.List;

/** An operator's instruction to the balancer. Repeating one changes nothing further. */
public sealed interface BalanceCommand {
  /** Switches automatic operation on or off. Off, the moves in progress still complete. */
  record SetEnabled(boolean isEnabled) implements BalanceCommand {}

  /**
   * Repairs and rebalances once, whether or not automatic operation is on.
   *
   * @param adoptsManual whether manually assigned partitions become ordinary ones
   */
  record Start(boolean adoptsManual) implements BalanceCommand {}

  /** Ends the rebalance, all drains and all factor changes, and reverts the moves in progress. */
  record Cancel() implements BalanceCommand {}

  /** Moves every replica off brokers, and keeps new ones away until {@link Undrain}. */
  record Drain(List<Integer> brokerIds) implements BalanceCommand {}

  /** Lets drained brokers receive replicas again. */
  record Undrain(List<Integer> brokerIds) implements BalanceCommand {}

  /** Adds or removes replicas until each partition of the topic has {@code factor}. */
  record SetReplicationFactor(String topicName, int factor) implements BalanceCommand {}
}
