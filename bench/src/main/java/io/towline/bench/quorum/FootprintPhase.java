package io.towline.bench.quorum;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsResponseData;

/** Measures each voter's resident memory and a follower's restart. */
final class FootprintPhase {
  record RestartTimes(double logCaughtUpMs, double metadataLoadedMs) {}

  private FootprintPhase() {}

  static void runPhase(Simulation simulation, Figures figures) {
    Quorum quorum = simulation.quorum;
    figures.put(
        "leader_rss_mib", quorum.getResidentMebibytes(simulation.checks.getLatestLeader().id()));
    figures.putSamples(
        "rss_mib", quorum.getVoterIds().stream().map(quorum::getResidentMebibytes).toList());
    int voterId = FailoverPhase.selectFollower(simulation);
    var probes = new ProbeLoad(simulation);
    simulation.waitForResult(
        "voter " + voterId + " exits", quorum.stopNode(voterId, false).onExit());
    RestartTimes times = restartVoter(simulation, voterId);
    probes.stop();
    figures.put("restart_log_caught_up_ms", times.logCaughtUpMs());
    figures.put("restart_metadata_loaded_ms", times.metadataLoadedMs());
    figures.put("restarted_rss_mib", quorum.getResidentMebibytes(voterId));
  }

  /**
   * Starts a voter whose process has exited, and waits until it has replicated and loaded the log.
   */
  static RestartTimes restartVoter(Simulation simulation, int voterId) {
    // The stopped voter cannot hold this change, so a stale offset on the leader cannot satisfy the
    // wait.
    Change marker =
        simulation.controlLoop.call(() ->
            simulation.admin.alterConfig(simulation.topicNames.getFirst(), System.nanoTime()));
    simulation.waitUntil(
        "the marker change is committed", () -> marker.acknowledged && marker.batch != null);
    long startNanos = System.nanoTime();
    simulation.quorum.startNode(voterId);
    var loadedNanos = new CompletableFuture<Long>();
    var channel = new ControllerChannel(simulation, () -> voterId, 2000);
    simulation.controlLoop.execute(() ->
        channel.send(
            Connection::buildApiVersionsRequest,
            response ->
                !((ApiVersionsResponseData) response).finalizedFeatures().isEmpty()
                    && ((ApiVersionsResponseData) response).finalizedFeaturesEpoch() >= 0
                    && loadedNanos.complete(System.nanoTime())));
    long deadlineNanos = startNanos + simulation.workload.getInt("wait.timeout.s") * 1_000_000_000L;
    while (!hasReplicatedLog(simulation, voterId)) {
      if (System.nanoTime() > deadlineNanos) {
        throw new IllegalStateException(
            "wait.timeout.s expired before voter " + voterId + " caught up");
      }
      Simulation.sleepMillis(20);
    }
    double logCaughtUpMs = Figures.toMillis(System.nanoTime() - startNanos);
    long endNanos =
        simulation.waitForResult("voter " + voterId + " reports finalized features", loadedNanos);
    return new RestartTimes(logCaughtUpMs, Figures.toMillis(endNanos - startNanos));
  }

  private static boolean hasReplicatedLog(Simulation simulation, int voterId) {
    long committedOffset = simulation.log.getCommittedEndOffset();
    return simulation.describeQuorum().currentVoters().stream()
        .anyMatch(voter -> voter.replicaId() == voterId && voter.logEndOffset() >= committedOffset);
  }
}
