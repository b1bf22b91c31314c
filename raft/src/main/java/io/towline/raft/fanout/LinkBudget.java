package io.towline.raft.fanout;

import java.util.ArrayDeque;

/**
 * Bounds the reply bytes that one thread has on the network, so that the queue at the leader's link
 * stays short for voters and heartbeats.
 *
 * <p>A reply stops counting when TCP has delivered it, not when the observer has processed it, so
 * slow brokers do not look like a slow link. See journal/observer-fan-out.md.
 */
final class LinkBudget {
  /** How soon a thread that found the budget exhausted should look again. */
  static final long RETRY_MS = 1;

  /** Replies to unreachable observers are never acknowledged. */
  private static final long TRANSFER_TIMEOUT_MS = 200;

  /** A receiver may delay its acknowledgement of the last segment, which is at most this large. */
  private static final int DELAYED_ACK_BYTES = 9000;

  private static final int MIN_COUNTED_BYTES = 2048;

  private record Transfer(
      ObserverSession session, int requestCount, int sizeBytes, long deadlineMs) {}

  private final long limitBytes;
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
  private long inFlightBytes;

  LinkBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Returns whether another reply, of any size, may be sent. */
  boolean hasCapacity(long nowMs) {
    for (int count = transfers.size(); count > 0 && inFlightBytes >= limitBytes; count--) {
      Transfer transfer = transfers.removeFirst();
      if (isFinished(transfer, nowMs)) {
        inFlightBytes -= transfer.sizeBytes;
      } else {
        transfers.addLast(transfer);
      }
    }
    return inFlightBytes < limitBytes;
  }

  /** Counts a reply that is about to be sent. */
  void addTransfer(ObserverSession session, int sizeBytes, long nowMs) {
    if (sizeBytes >= MIN_COUNTED_BYTES) {
      transfers.addLast(
          new Transfer(
              session, session.requestCount.get(), sizeBytes, nowMs + TRANSFER_TIMEOUT_MS));
      inFlightBytes += sizeBytes;
    }
  }

  private static boolean isFinished(Transfer transfer, long nowMs) {
    return transfer.session.requestCount.get() != transfer.requestCount
        || nowMs >= transfer.deadlineMs
        || transfer.session.connection.getUnacknowledgedBytes() <= DELAYED_ACK_BYTES;
  }
}
