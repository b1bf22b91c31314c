package io.towline.raft.core.fetch;

import io.towline.raft.core.state.Replica;
import io.towline.raft.core.state.ReplicaContext;
import io.towline.raft.core.wire.LeaderHint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adopts an epoch that only observers know. They learned it from a voter that then lost its disk,
 * and they follow no leader of an earlier epoch, so only an election brings them back.
 */
final class ObserverEpochMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ObserverEpochMonitor.class);

  private final ReplicaContext context;
  private final Replica replica;

  /** The local epoch during the current series of requests, or -1. */
  private int seriesEpoch = -1;

  private long firstRequestMs;
  private long lastRequestMs;

  ObserverEpochMonitor(ReplicaContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Records a request for which {@link FetchPolicy#isObserverInLaterEpoch} is true. */
  void recordRequest(FetchCall call) {
    long nowMs = context.clock().getNowMs();
    int fetchTimeoutMs = context.config().timeouts().fetchMs();
    if (seriesEpoch != replica.getEpoch() || nowMs - lastRequestMs > fetchTimeoutMs) {
      seriesEpoch = replica.getEpoch();
      firstRequestMs = nowMs;
    }
    lastRequestMs = nowMs;
    // A voter that is in that epoch would have made itself known by now.
    if (nowMs - firstRequestMs >= 2L * fetchTimeoutMs) {
      LOG.info(
          "Leaving epoch {}: observer {} has been asking for the leader of epoch {} for {} ms",
          seriesEpoch,
          call.replicaKey().nodeId(),
          call.epoch(),
          nowMs - firstRequestMs);
      seriesEpoch = -1;
      replica.observeLeader(LeaderHint.createLeaderless(call.epoch()));
    }
  }
}
