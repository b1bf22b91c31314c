package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponseBuilder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class HeartbeatsTest {
  private static final BrokerHeartbeatResponse FENCED =
      new BrokerHeartbeatResponseBuilder().build();
  private static final BrokerHeartbeatResponse UNFENCED =
      new BrokerHeartbeatResponseBuilder().setIsFenced(false).build();
  private static final BrokerHeartbeatResponse RELEASED =
      new BrokerHeartbeatResponseBuilder().setShouldShutDown(true).build();
  private static final int ONE_HOUR_MS = 3_600_000;

  private final ScriptedChannel channel = new ScriptedChannel();
  private final MetadataApplier applier = new MetadataApplier();

  @Test
  void makesEveryTransitionWithoutWaitingForTheInterval() throws Exception {
    try (Heartbeats heartbeats = startHeartbeats(ONE_HOUR_MS)) {
      assertThat(answerHeartbeat(FENCED).wantFence()).isTrue();
      heartbeats.setGoal(Heartbeats.Goal.UNFENCED);
      assertThat(answerHeartbeat(FENCED).wantFence()).isFalse();
      answerHeartbeat(UNFENCED);
      heartbeats.setGoal(Heartbeats.Goal.SHUT_DOWN);
      assertThat(answerHeartbeat(UNFENCED).wantShutDown()).isTrue();
      answerHeartbeat(RELEASED);
      assertThat(heartbeats.waitForRelease(ONE_HOUR_MS)).isTrue();
    }
  }

  @Test
  void stopsWaitingForAControllerThatIsSilent() throws Exception {
    try (Heartbeats heartbeats = startHeartbeats(10)) {
      heartbeats.setGoal(Heartbeats.Goal.SHUT_DOWN);
      assertThat(heartbeats.waitForRelease(ONE_HOUR_MS)).isFalse();
    }
  }

  @Test
  void continuesWhileAChangeIsAppliedAndReportsItOnlyAfterwards() throws Exception { // KAFKA-19586
    var isApplying = new CompletableFuture<Void>();
    var mayFinish = new CompletableFuture<Void>();
    applier.start(
        _ -> true,
        _ -> {
          isApplying.complete(null);
          mayFinish.join();
        },
        _ -> {});
    applier.handleUpdate(new MetadataUpdate(MetadataImage.EMPTY.withEndOffset(50), 0, true));
    isApplying.join();
    try (applier;
        Heartbeats _ = startHeartbeats(5)) {
      for (int count = 0; count < 5; count++) {
        assertThat(answerHeartbeat(FENCED).currentMetadataOffset()).isEqualTo(-1);
      }
      mayFinish.complete(null);
      applier.getAppliedImage().waitUntil(image -> image.endOffset() == 50).join();
      answerHeartbeat(FENCED); // This one may have been sent before.
      assertThat(answerHeartbeat(FENCED).currentMetadataOffset()).isEqualTo(49);
    }
  }

  private BrokerHeartbeatRequest answerHeartbeat(BrokerHeartbeatResponse response)
      throws InterruptedException {
    return channel.answerNextRequest(BrokerHeartbeatRequest.class, response);
  }

  private Heartbeats startHeartbeats(int intervalMs) {
    var heartbeats =
        new Heartbeats(
            new Config(
                "test",
                Map.of(
                    "node.id", "1", "broker.heartbeat.interval.ms", Integer.toString(intervalMs))),
            7,
            channel,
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
              public List<Uuid> findCordonedDirectoryIds() {
                return List.of();
              }
            });
    heartbeats.start();
    return heartbeats;
  }
}
