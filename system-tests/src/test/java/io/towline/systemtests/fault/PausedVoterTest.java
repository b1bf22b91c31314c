package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.testkit.AdminWorkload;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pauses one of five voters for 8 s while metadata changes. {@code -DpauseCount} sets the size. */
class PausedVoterTest {
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(8);
  private static final int PAUSE_COUNT = Integer.getInteger("pauseCount", 2);

  @TempDir Path directory;

  @Test
  void pausedFollowersCauseNoEpochChange() throws Exception {
    try (Cluster cluster = startCluster();
        var changes = AdminWorkload.start(cluster, Security.NODE_USER)) {
      changes.waitForProgress(4);
      QuorumInfo before = cluster.describeQuorum();
      List<Node> followers =
          cluster.getControllers().stream()
              .filter(node -> node.getId() != before.leaderId())
              .toList();
      for (int index = 0; index < PAUSE_COUNT; index++) {
        Node follower = followers.get(index % followers.size());
        follower.pause();
        Waits.sleep(PAUSE_DURATION);
        changes.waitForProgress(1);
        follower.resume();
        cluster.waitUntilCaughtUp();
        assertThat(cluster.describeQuorum().leaderEpoch())
            .as("epoch after pause %d of %s", index + 1, follower)
            .isEqualTo(before.leaderEpoch());
      }
      changes.stopAndVerify();
    }
  }

  @Test
  void pausedLeaderCausesOneEpochChangeAndCommitsNothingStale() throws Exception {
    try (Cluster cluster = startCluster();
        var changes = AdminWorkload.start(cluster, Security.NODE_USER);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      changes.waitForProgress(4);
      QuorumInfo before = cluster.describeQuorum();
      Node leader = cluster.getNode(before.leaderId());
      try (var changeConnection = new WireConnection(leader);
          var validationConnection = new WireConnection(leader)) {
        leader.pause();
        cluster.waitUntil(
            "a new leader", () -> cluster.describeQuorum().leaderId() != leader.getId());
        cluster.createTopics(new NewTopic("current", 1, (short) 1));
        // These wait in the former leader's sockets. In its old state, both would succeed.
        Future<ErrorCode> change =
            executor.submit(() -> createTopic(changeConnection, "stale", false));
        Future<ErrorCode> validation =
            executor.submit(() -> createTopic(validationConnection, "current", true));
        Waits.sleep(PAUSE_DURATION);
        leader.resume();
        assertThat(List.of(change.get(), validation.get())).containsOnly(ErrorCode.NOT_CONTROLLER);
      }
      cluster.waitUntilCaughtUp();
      changes.waitForProgress(4);
      changes.stopAndVerify();
      assertThat(cluster.describeQuorum().leaderEpoch()).isEqualTo(before.leaderEpoch() + 1);
      assertThat(cluster.getAdmin().listTopics().names().get())
          .contains("current")
          .doesNotContain("stale");
    }
  }

  private Cluster startCluster() throws IOException {
    return new ClusterBuilder(directory)
        .addControllers(5, Distribution.TOWLINE)
        .addBrokers(1, Distribution.TOWLINE)
        .start();
  }

  private static ErrorCode createTopic(WireConnection connection, String name, boolean validateOnly)
      throws IOException {
    var topic = new CreateTopicsRequest.Topic(name, 1, (short) 1, List.of(), List.of());
    var request = new CreateTopicsRequest(List.of(topic), 60_000, validateOnly);
    return ErrorCode.forCode(connection.send(request, 7).topics().getFirst().errorCode());
  }
}
