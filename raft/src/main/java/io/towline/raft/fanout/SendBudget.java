package io.towline.raft.fanout;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one thread may send its next reply with records. A delayed reply carries whatever
 * commits in the meantime, so both limits turn many small replies into few large ones.
 *
 * <p>The limit on the reply rate leaves the processors to commits when those are frequent. The
 * limit on bytes in flight keeps the queue at the leader's link short for voters. A reply stops
 * counting when TCP has delivered it, not when the observer has processed it, so slow brokers do
 * not look like a slow link. It also stops counting when a later reply has been delivered: it then
 * waits for a retransmission or for its own path, and the leader's link would idle meanwhile.
 *
 * <p>Bytes in flight beyond bandwidth times round trip only queue. So nearby observers get a part
 * of the configured limit, or what the thread sends in {@value #QUEUE_DELAY_MS} ms for each receive
 * window of a reply, if the link is fast enough for that to be more. Busy machines take longer than
 * that to receive a reply on an idle link, so a long round may have more in flight. See
 * journal/decisions/delivery/observer-fan-out.md and busy-link.md.
 */
final class SendBudget {
  /** How soon a thread that found the budget exhausted should look again. */
  static final long RETRY_MS = 1;

  /** Replies to unreachable observers are never acknowledged. */
  private static final long TRANSFER_TIMEOUT_MS = 200;

  /** Replies that are sent within this time of each other often arrive out of order. */
  private static final long REORDERING_WINDOW_MS = 20;

  /** A receiver may delay its acknowledgement of the last segment, which is at most this large. */
  private static final int DELAYED_ACK_BYTES = 9000;

  private static final int MIN_LARGE_REPLY_BYTES = 2048;

  /** Large replies mean a busy log, where processor time matters more than a few milliseconds. */
  private static final int LARGE_REPLY_WEIGHT = 2;

  /** Unused rate is saved up for this long, so that a short run of commits is not delayed. */
  private static final long MAX_CREDIT_MS = 50;

  private static final long QUEUE_DELAY_MS = 8;

  /** This part of a round of replies may be in flight, so it adds little to the round's delay. */
  private static final int ROUND_DIVISOR = 4;

  /** Bounds that part on a slow link, far below the voters' timeouts. */
  private static final long MAX_ROUND_SHARE_MS = 64;

  /** Stock's default {@code socket.receive.buffer.bytes}. */
  private static final int RECEIVE_WINDOW_BYTES = 100 << 10;

  /** Bounds the queue at the leader's link if the observers have larger receive windows. */
  private static final int MAX_WINDOWS_PER_REPLY = 3;

  /** From this round trip on the whole limit applies, and below it a proportional part. */
  private static final double FULL_LIMIT_ROUND_TRIP_MICROS = 12_000;

  private static final double MIN_LIMIT_FRACTION = 0.25;

  /** The number of replies over which the observers' fractions of the limit are averaged. */
  private static final int FRACTION_SAMPLE_COUNT = 8;

  /** The time constant of the moving average of the send rate. */
  private static final double RATE_AVERAGING_MS = 200;

  private static final double MS_PER_SECOND = 1000;
  private static final double MICROS_PER_MS = 1000;

  private record Transfer(ObserverSession session, int requestCount, int sizeBytes, long sentMs) {}

  private final long limitBytes;
  private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
  private final double replyIntervalMs;
  private long inFlightBytes;
  private @Nullable Transfer newestDelivered;
  private double limitFraction = 1;
  private double bytesPerMs;
  private long rateUpdateMs;
  private long replyCount;
  private volatile double minReplyIntervalMs;
  private double nextReplyMs = Double.NEGATIVE_INFINITY;

  SendBudget(long limitBytes, int repliesPerSecond) {
    this.limitBytes = limitBytes;
    replyIntervalMs = MS_PER_SECOND / repliesPerSecond;
  }

  /** Lowers the reply rate to one in {@code intervalMicros}, or restores it for 0. Thread-safe. */
  void setMinReplyInterval(int intervalMicros) {
    minReplyIntervalMs = intervalMicros / MICROS_PER_MS;
  }

  /** Returns whether another reply, of any size, may be sent. */
  boolean hasCapacity(long nowMs) {
    return hasCapacity(nowMs, 0);
  }

  /** Like {@link #hasCapacity(long)}, while {@code waitingCount} fetches wait for a reply. */
  boolean hasCapacity(long nowMs, int waitingCount) {
    if (nextReplyMs > (double) nowMs) {
      return false;
    }
    long allowedBytes =
        Math.max(
            (long) ((double) limitBytes * limitFraction),
            estimateSentBytes(QUEUE_DELAY_MS * countWindowsPerReply(), nowMs));
    for (int count = transfers.size();
        count > 0 && isFull(allowedBytes, waitingCount, nowMs);
        count--) {
      Transfer transfer = transfers.removeFirst();
      boolean isDelivered = isDelivered(transfer);
      if (isDelivered && (newestDelivered == null || transfer.sentMs > newestDelivered.sentMs)) {
        newestDelivered = transfer;
      }
      if (isDelivered || isOvertaken(transfer) || nowMs >= transfer.sentMs + TRANSFER_TIMEOUT_MS) {
        inFlightBytes -= transfer.sizeBytes;
      } else {
        transfers.addLast(transfer);
      }
    }
    return !isFull(allowedBytes, waitingCount, nowMs);
  }

  private boolean isFull(long allowedBytes, int waitingCount, long nowMs) {
    long roundBytes = (waitingCount + transfers.size()) * getMeanReplyBytes();
    return inFlightBytes >= allowedBytes
        && inFlightBytes
            >= Math.min(roundBytes / ROUND_DIVISOR, estimateSentBytes(MAX_ROUND_SHARE_MS, nowMs));
  }

  /** Returns the bytes that this thread sends in {@code durationMs} at its recent rate. */
  long estimateSentBytes(long durationMs, long nowMs) {
    updateRate(nowMs);
    return (long) (bytesPerMs * (double) durationMs);
  }

  long getReplyCount() {
    return replyCount;
  }

  /** Counts a reply that is about to be sent. */
  void addTransfer(ObserverSession session, int sizeBytes, long nowMs) {
    replyCount++;
    double fraction =
        Math.clamp(
            (double) session.minRoundTripMicros / FULL_LIMIT_ROUND_TRIP_MICROS,
            MIN_LIMIT_FRACTION,
            1);
    limitFraction += (fraction - limitFraction) / FRACTION_SAMPLE_COUNT;
    boolean isLarge = sizeBytes >= MIN_LARGE_REPLY_BYTES;
    nextReplyMs =
        Math.max(nextReplyMs, (double) (nowMs - MAX_CREDIT_MS))
            + Math.max(minReplyIntervalMs, replyIntervalMs * (isLarge ? LARGE_REPLY_WEIGHT : 1));
    if (isLarge) {
      transfers.addLast(new Transfer(session, session.requestCount.get(), sizeBytes, nowMs));
      inFlightBytes += sizeBytes;
      updateRate(nowMs);
      bytesPerMs += sizeBytes / RATE_AVERAGING_MS;
    }
  }

  /** Only one receive window of a reply is on the network. The rest waits in its own socket. */
  private int countWindowsPerReply() {
    return Math.clamp(
        Math.ceilDiv(getMeanReplyBytes(), RECEIVE_WINDOW_BYTES), 1, MAX_WINDOWS_PER_REPLY);
  }

  private long getMeanReplyBytes() {
    return inFlightBytes / Math.max(1, transfers.size());
  }

  private void updateRate(long nowMs) {
    if (nowMs != rateUpdateMs) {
      bytesPerMs *= Math.exp((double) Math.min(0, rateUpdateMs - nowMs) / RATE_AVERAGING_MS);
      rateUpdateMs = nowMs;
    }
  }

  /** A much smaller reply proves nothing, because it finishes first on a fairly shared link. */
  private boolean isOvertaken(Transfer transfer) {
    return newestDelivered != null
        && newestDelivered.sentMs >= transfer.sentMs + REORDERING_WINDOW_MS
        && newestDelivered.sizeBytes >= transfer.sizeBytes / 2;
  }

  private static boolean isDelivered(Transfer transfer) {
    return transfer.session.requestCount.get() != transfer.requestCount
        || (!transfer.session.isReplyQueued
            && transfer.session.connection.getUnacknowledgedBytes() <= DELAYED_ACK_BYTES);
  }
}
