package io.towline.systemtests;

import static org.assertj.core.api.Assertions.catchThrowable;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final call of each test should succeed, and is expected to fail. */
class KnownAdminClientBugsTest {
  @TempDir Path directory;

  // journal/bugs/network/N-028-admin-client-without-leader.md
  @Test
  void describesFeaturesWithAClientThatConnectedWithoutALeader() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(2, Distribution.TOWLINE).start()) {
      // On a busy machine, the client can connect only after the election.
      cluster.waitUntil(
          "a call that times out beside a leader", () -> timesOutAfterElection(cluster));
    }
  }

  private static boolean timesOutAfterElection(Cluster cluster) {
    Node leader = cluster.findLeader();
    Node follower = cluster.getNode(3 - leader.getId());
    follower.pause();
    cluster.waitUntil(
        "the former leader names no controller",
        () -> {
          try (Admin probe = cluster.createControllerAdmin(leader.getAddress())) {
            return hasFailed(describeFeatures(probe));
          }
        });
    try (Admin admin = Admin.create(Map.of("bootstrap.controllers", leader.getAddress()))) {
      boolean hasNoController = hasFailed(describeFeatures(admin));
      follower.resume();
      cluster.waitUntilCaughtUp();
      // A new client succeeds now.
      try (Admin control = cluster.createControllerAdmin(leader.getAddress())) {
        if (!hasNoController || hasFailed(describeFeatures(control))) {
          return false;
        }
      }
      return catchThrowable(describeFeatures(admin)::get) instanceof ExecutionException failure
          && failure.getCause() instanceof TimeoutException;
    }
  }

  private static KafkaFuture<?> describeFeatures(Admin admin) {
    return admin.describeFeatures(new DescribeFeaturesOptions().timeoutMs(3_000)).featureMetadata();
  }

  private static boolean hasFailed(KafkaFuture<?> future) {
    return future
        .toCompletionStage()
        .handle((_, error) -> error != null)
        .toCompletableFuture()
        .join();
  }
}
