package io.towline.raft.core.handover;

import io.towline.protocol.extension.HealthReport;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.core.runtime.RequestTracker;
import io.towline.raft.core.state.ReplicaContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** One uninterrupted measurement of this node's round trips to the voters, and of its disk. */
final class DelayMeasurement {
  private final ReplicaContext context;
  private final RequestTracker requests;
  private final Map<Integer, RoundTrips> roundTrips = new HashMap<>();

  /** Disk writes, and pauses of this process, which the round trips exclude. */
  private final DelayWindow localDelays = new DelayWindow();

  /** By voter id. A failed probe keeps its entry, so the delay of a stopped voter grows. */
  private final Map<Integer, Long> waitStartTimesMs = new HashMap<>();

  private long dueMonotonicMs = Long.MAX_VALUE;
  private long newestAnsweredStartMs = Long.MIN_VALUE;
  private long intervalStartMs;
  private long lowerBoundMs;
  private long upperBoundMs = Long.MAX_VALUE;

  DelayMeasurement(ReplicaContext context, RequestTracker requests) {
    this.context = context;
    this.requests = requests;
    intervalStartMs = context.clock().getNowMs();
  }

  /** Returns a low estimate of the round trip to the nearest majority, without this node's load. */
  long getLowerBoundMs() {
    return lowerBoundMs;
  }

  /** Returns a high estimate of that round trip and of local delays, or -1 if there is none yet. */
  long getUpperBoundMs() {
    return upperBoundMs == Long.MAX_VALUE ? -1 : upperBoundMs;
  }

  /**
   * Records the pending delays, and sends {@code report} to each voter that has answered. The next
   * call is due after {@code intervalMs}.
   */
  void probeVoters(HealthReport report, int intervalMs) {
    long nowMs = context.clock().getNowMs();
    long monotonicMs = context.clock().getMonotonicMs();
    localDelays.recordDelay(Math.max(context.disk().getStallMs(), monotonicMs - dueMonotonicMs));
    dueMonotonicMs = monotonicMs + intervalMs;
    for (Voter voter : context.getVoterSet().voters()) {
      int voterId = voter.nodeId();
      RoundTrips voterRoundTrips = roundTrips.computeIfAbsent(voterId, _ -> new RoundTrips());
      if (voterId == context.config().localId()) {
        continue;
      }
      long startMs = waitStartTimesMs.computeIfAbsent(voterId, _ -> nowMs);
      voterRoundTrips.recordWait(nowMs - startMs);
      RaftEndpoint endpoint = context.findPeerEndpoint(voter);
      if (endpoint != null && requests.isReady(voterId)) {
        requests.send(
            voterId,
            endpoint,
            context.requests().buildHealthProbe(report),
            FetchResponse.class,
            _ -> {
              newestAnsweredStartMs = Math.max(newestAnsweredStartMs, startMs);
              voterRoundTrips.recordResponse(
                  context.clock().getNowMs() - startMs, newestAnsweredStartMs - startMs);
              waitStartTimesMs.remove(voterId);
            },
            _ -> {});
      }
    }
    if (nowMs - intervalStartMs >= DelayWindow.INTERVAL_MS) {
      intervalStartMs = nowMs;
      roundTrips.values().forEach(RoundTrips::endInterval);
      localDelays.endInterval();
      lowerBoundMs = getMajorityDelayMs(RoundTrips::getLowerBoundMs);
      upperBoundMs =
          Math.max(getMajorityDelayMs(RoundTrips::getUpperBoundMs), localDelays.getUpperBoundMs());
    }
  }

  private long getMajorityDelayMs(ToLongFunction<RoundTrips> getDelayMs) {
    VoterSet voterSet = context.getVoterSet();
    roundTrips.keySet().removeIf(voterId -> voterSet.find(voterId) == null);
    long[] delaysMs = roundTrips.values().stream().mapToLong(getDelayMs).sorted().toArray();
    return delaysMs[voterSet.getMajoritySize() - 1];
  }
}
