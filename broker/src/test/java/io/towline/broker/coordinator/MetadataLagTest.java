package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.ScriptedLink;
import io.towline.metadata.MetadataImage;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MetadataLagTest {
  private static final long NO_ANSWER = -1;

  private final ScriptedLink link = new ScriptedLink();
  private final ScriptedEnvironment environment =
      new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
  private long quorumOffset = 8;
  private final MetadataLag lag =
      new MetadataLag(
          environment,
          callback -> {
            if (quorumOffset != NO_ANSWER) {
              callback.accept(quorumOffset);
            }
          });

  @Test
  void refusesUntilTheImageHasCaughtUp() {
    assertThat(checkImage(5_000)).isCompletedWithValue(false);

    environment.setImage(MetadataImage.EMPTY.withEndOffset(quorumOffset));

    assertThat(checkImage(0)).isCompletedWithValue(true);
  }

  @Test
  void waitsOnlyOnceWithoutAQuorum() {
    quorumOffset = NO_ANSWER;

    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    assertThat(checkImage(0)).isCompletedWithValue(true);
  }

  @Test
  void remembersALagWhileTheQuorumIsSilent() {
    assertThat(checkImage(5_000)).isCompletedWithValue(false);
    quorumOffset = NO_ANSWER;

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  @Test
  void asksTheQuorumAgainOnceItHasSentMetadata() {
    quorumOffset = NO_ANSWER;
    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    environment.setImage(MetadataImage.EMPTY.withEndOffset(6));
    quorumOffset = 7;
    link.advanceTime(5_000);

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  @Test
  void detectsTheReturnOfAQuorumThatSendsNoMetadata() {
    quorumOffset = NO_ANSWER;
    assertThat(checkImage(5_000)).isCompletedWithValue(true);
    quorumOffset = 7;
    link.advanceTime(5_000);

    assertThat(checkImage(5_000)).isCompletedWithValue(false);
  }

  private CompletableFuture<Boolean> checkImage(long durationMs) {
    CompletableFuture<Boolean> isCurrent = lag.waitUntilCurrent();
    link.advanceTime(durationMs);
    return isCurrent;
  }
}
