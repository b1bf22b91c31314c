package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.LeadershipLease;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class HeartbeatsTest {
  private static final BrokerHeartbeatResponse FENCED =
      new BrokerHeartbeatResponseBuilder().build();
  private static final BrokerHeartbeatResponse UNFENCED =
      new BrokerHeartbeatResponseBuilder().setIsFenced(false).build();
  private static final BrokerHeartbeatResponse RELEASED =
      new BrokerHeartbeatResponseBuilder().setShouldShutDown(true).build();
  private static final int ONE_HOUR_MS = 3_600_000;

  private final ScriptedLink link = new ScriptedLink();
  private final List<Runnable> workerTasks = new ArrayList<>();
  private final MetadataApplier applier = new MetadataApplier(workerTasks::add);

  @Test
  void makesEveryTransitionWithoutWaitingForTheInterval() {
    Heartbeats heartbeats = startHeartbeats(ONE_HOUR_MS);
    assertThat(answerHeartbeat(FENCED).wantFence()).isTrue();
    heartbeats.setGoal(Heartbeats.Goal.UNFENCED);
    assertThat(answerHeartbeat(FENCED).wantFence()).isFalse();
    answerHeartbeat(UNFENCED);
    CompletableFuture<Boolean> release = heartbeats.requestRelease(List.of(), ONE_HOUR_MS, () -> 0);
    assertThat(answerHeartbeat(UNFENCED).wantShutDown()).isTrue();
    answerHeartbeat(RELEASED);
    assertThat(release).isCompletedWithValue(true);
    assertThat(link.takeRequests(ONE_HOUR_MS)).isEmpty();
  }

  @Test
  void usesTheFullIntervalUntilItAsksToBeUnfenced() {
    Heartbeats heartbeats = startHeartbeats(2_000);
    answerHeartbeat(LeaseGrant.create(600, false, false).encode(FENCED));
    assertThat(link.takeRequests(1_000)).isEmpty();

    heartbeats.setGoal(Heartbeats.Goal.UNFENCED);
    assertThat(answerHeartbeat(FENCED).wantFence()).isFalse();
  }

  @Test
  void stopsWaitingForAControllerThatIsSilent() {
    CompletableFuture<Boolean> release =
        startHeartbeats(10).requestRelease(List.of(), ONE_HOUR_MS, () -> 0);
    link.advanceTime(100);
    assertThat(release).isCompletedWithValue(false);
  }

  @Test
  void waitsForItsReleaseWhileItLeavesIsrs() {
    var isrCount = new AtomicInteger(100);
    CompletableFuture<Boolean> release =
        startHeartbeats(ONE_HOUR_MS).requestRelease(List.of(), 30_000, isrCount::get);
    for (int round = 0; round < 5; round++) {
      link.advanceTime(20_000);
      isrCount.decrementAndGet();
    }
    link.advanceTime(29_000);
    assertThat(release).isNotDone();

    link.advanceTime(3_000);
    assertThat(release).isCompletedWithValue(false);
  }

  @Test
  void continuesWhileAChangeIsAppliedAndReportsItOnlyAfterwards() { // KAFKA-19586
    var _ = startHeartbeats(25);
    var reportedOffsets = new ArrayList<Long>();
    applier.start(
        _ -> true,
        _ -> {
          for (int count = 0; count < 5; count++) {
            reportedOffsets.add(answerHeartbeat(FENCED).currentMetadataOffset());
            link.advanceTime(5);
          }
        },
        _ -> {});
    applier.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY.withEndOffset(50), 0, true));
    workerTasks.forEach(Runnable::run);
    assertThat(reportedOffsets).hasSize(5).containsOnly(-1L);
    assertThat(answerHeartbeat(FENCED).currentMetadataOffset()).isEqualTo(49);
  }

  private BrokerHeartbeatRequest answerHeartbeat(BrokerHeartbeatResponse response) {
    return link.answerRequest(20, BrokerHeartbeatRequest.class, response);
  }

  private Heartbeats startHeartbeats(int intervalMs) {
    var heartbeats =
        new Heartbeats(
            new Config(
                "test",
                Map.of(
                    "node.id", "1", "broker.heartbeat.interval.ms", Integer.toString(intervalMs))),
            7,
            link,
            new ActiveControllerChannel(link, "1"),
            new Heartbeats.Report() {
              @Override
              public long getMetadataOffset() {
                return applier.getAppliedImage().getImage().endOffset() - 1;
              }

              @Override
              public List<Uuid> getOfflineDirectoryIds() {
                return List.of();
              }

              @Override
              public FullDirectories getFullDirectories() {
                return FullDirectories.NONE;
              }

              @Override
              public List<Uuid> findCordonedDirectoryIds() {
                return List.of();
              }
            },
            new LeadershipLease());
    heartbeats.triggerHeartbeat();
    return heartbeats;
  }
}
