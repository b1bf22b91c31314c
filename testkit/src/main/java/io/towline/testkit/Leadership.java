package io.towline.testkit;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Moves the quorum's leadership with signals alone, which works for every distribution. */
public final class Leadership {
  private static final int MAX_ATTEMPTS = 20;

  /** Longer than the interval between idle records; both pauses stay below the fetch timeout. */
  private static final Duration LAG_DURATION = Duration.ofMillis(600);

  private static final Duration RESIGN_DURATION = Duration.ofMillis(400);

  private Leadership() {}

  /** Restarts leaders until a controller that satisfies {@code isTarget} leads, and returns it. */
  public static Node moveTo(Cluster cluster, Predicate<Node> isTarget) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      cluster.waitUntilCaughtUp();
      waitForStockReplay(cluster);
      Node leader = cluster.findLeader();
      if (isTarget.test(leader)) {
        return leader;
      }
      // A resigning leader names its most current follower as the successor, so the others lag.
      List<Node> others =
          cluster.getControllers().stream()
              .filter(node -> node.isStarted() && !node.equals(leader) && !isTarget.test(node))
              .toList();
      others.forEach(Node::pause);
      Waits.sleep(LAG_DURATION);
      leader.terminate(() -> {
        Waits.sleep(RESIGN_DURATION);
        others.forEach(Node::resume);
      });
      leader.start();
    }
    throw new AssertionError("No target became the leader in " + MAX_ATTEMPTS + " elections");
  }

  /**
   * Stock fetches before it has replayed its own log. A SIGTERM then closes the log under that
   * replay, which stock reports as a fatal fault. Its last publisher starts after the replay, and
   * loads the ACLs.
   */
  public static void waitForStockReplay(Cluster cluster) {
    for (Node node : cluster.getControllers()) {
      if (node.isStarted() && node.getDistribution().isStock()) {
        cluster.waitUntil(
            "the replay on " + node, () -> node.readLog().contains("initializing AclPublisher"));
      }
    }
  }
}
