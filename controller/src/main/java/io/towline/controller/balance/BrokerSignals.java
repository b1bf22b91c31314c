package io.towline.controller.balance;

/** What the failure detector knows about a broker. */
public interface BrokerSignals {
  boolean isSuspected(int brokerId);

  /** Returns whether the broker reports a slow disk, or threads that wait for a processor. */
  boolean isOverloaded(int brokerId);

  /** Returns whether it serves a client that can lose records when a leader moves. */
  boolean isExempt(int brokerId);
}
