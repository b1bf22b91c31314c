package io.towline.raft.core.handover;

import io.towline.protocol.extension.HealthReport;
import io.towline.raft.Handovers;
import io.towline.raft.core.io.ObserverContacts;
import io.towline.raft.core.state.Leader;
import io.towline.raft.core.state.ReplicaContext;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Decides, for the leader of one epoch, whether another voter would serve the cluster better. */
final class SuccessorChoice {
  private static final int MAX_REPORT_AGE_MS = 500;

  /** How long most observers must have been asking other voters, without one of them returning. */
  private static final int UNREACHABLE_TIMEOUT_MS = 1000;

  /**
   * A handover that is due.
   *
   * @param successorId -1 for the voter that is furthest ahead
   */
  record Decision(Handovers.Cause cause, int successorId, String reason) {}

  private record Offer(int voterId, long delayMs, int observerCount, long receivedMs) {}

  private final ReplicaContext context;
  private final Leader leader;
  private final int epoch;
  private final ObserverContacts contacts;
  private final Map<Integer, Offer> offers = new TreeMap<>();
  private long lastReachableMs;
  private long lastReturnCount;

  SuccessorChoice(ReplicaContext context, Leader leader, int epoch, ObserverContacts contacts) {
    this.context = context;
    this.leader = leader;
    this.epoch = epoch;
    this.contacts = contacts;
    lastReachableMs = context.clock().getNowMs();
  }

  int getEpoch() {
    return epoch;
  }

  void recordReport(int voterId, HealthReport report) {
    long nowMs = context.clock().getNowMs();
    offers.put(voterId, new Offer(voterId, report.delayMs(), report.observerCount(), nowMs));
  }

  /** Returns the handover that is due if a round trip to a majority takes {@code roundTripMs}. */
  Optional<Decision> decideHandover(long roundTripMs) {
    long nowMs = context.clock().getNowMs();
    offers.values().removeIf(offer -> nowMs - offer.receivedMs > MAX_REPORT_AGE_MS);
    return checkObservers(nowMs).or(() -> checkLink(roundTripMs)).or(this::checkDisk);
  }

  /** Observers that have stopped ask no other voter, so they cause no handover. */
  private Optional<Decision> checkObservers(long nowMs) {
    Offer bestOffer =
        offers.values().stream()
            .filter(offer -> offer.observerCount > 0)
            .max(Comparator.comparingInt(Offer::observerCount))
            .orElse(null);
    int fetchingCount =
        bestOffer == null
            ? 0
            : contacts.countObservers(
                epoch, context.clock().getMonotonicMs() - ObserverContacts.ABSENCE_TIMEOUT_MS);
    // Observers of a saturated leader also ask other voters, but they raise returnCount.
    long returnCount = contacts.getReturnCount();
    if (bestOffer == null
        || bestOffer.observerCount <= fetchingCount
        || returnCount != lastReturnCount) {
      lastReturnCount = returnCount;
      lastReachableMs = nowMs;
      return Optional.empty();
    }
    if (nowMs - lastReachableMs < UNREACHABLE_TIMEOUT_MS) {
      return Optional.empty();
    }
    String reason =
        "%d brokers fetch from it, and %d ask voter %d for the leader"
            .formatted(fetchingCount, bestOffer.observerCount, bestOffer.voterId);
    return Optional.of(
        new Decision(Handovers.Cause.UNREACHABLE_FOR_BROKERS, bestOffer.voterId, reason));
  }

  private Optional<Decision> checkLink(long roundTripMs) {
    long maxDelayMs =
        Math.min(roundTripMs / 2, roundTripMs - context.config().timeouts().slowLeaderMs());
    return offers.values().stream()
        .filter(offer -> offer.delayMs >= 0 && offer.delayMs <= maxDelayMs)
        .min(Comparator.comparingLong(Offer::delayMs))
        .map(offer ->
            new Decision(
                Handovers.Cause.SLOW_LINK,
                offer.voterId,
                "its round trips to a majority take %d ms, and those of voter %d take up to %d ms"
                    .formatted(roundTripMs, offer.voterId, offer.delayMs)));
  }

  /**
   * A write shorter than {@code diskStallMs} causes no handover: the leader commits on its
   * followers' disks, and its successor would need the same ones.
   */
  private Optional<Decision> checkDisk() {
    long stallMs = context.disk().getStallMs();
    long timeoutMs = context.config().timeouts().diskStallMs();
    // A high watermark above the local durable offset shows that a majority's disks work.
    boolean commitsOnFollowers = leader.getHighWatermark() > context.log().getDurableOffset();
    // Otherwise a follower may be waiting for a read from this disk, or lack only its link to this
    // node.
    boolean canFollowersElect =
        leader.getOtherVoters().size() >= context.getVoterSet().getMajoritySize();
    return canFollowersElect && stallMs >= (commitsOnFollowers ? timeoutMs : timeoutMs * 3 / 2)
        ? Optional.of(
            new Decision(Handovers.Cause.DISK_STALL, -1, "disk stalled for " + stallMs + " ms"))
        : Optional.empty();
  }
}
