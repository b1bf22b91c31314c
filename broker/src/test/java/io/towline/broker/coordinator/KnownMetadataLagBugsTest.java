package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.ScriptedLink;
import io.towline.metadata.MetadataImage;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMetadataLagBugsTest {
  // journal/bugs/replication/R-061-predecessor-acknowledges.md
  @Test
  void waitsForPeersBeforeACommitIfTheQuorumRefusesTheQuery() {
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
    var lag = new MetadataLag(environment, callback -> callback.accept(-1));

    var admission = lag.waitUntilNoTopicIsReplaced();
    link.advanceTime(0);

    assertThatThrownBy(() -> assertThat(admission).isNotDone()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-016-lagging-coordinator.md
  @Test
  void refusesACommitWhileALiveQuorumIsUnreachableThroughEveryBroker() {
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
    var lag =
        new MetadataLag(
            environment, callback -> environment.schedule(() -> callback.accept(8), 60_000));

    var admission = lag.waitUntilCurrent();
    link.advanceTime(5_000);

    boolean isAdmitted = admission.resultNow();
    assertThatThrownBy(() -> assertThat(isAdmitted).isFalse()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-016-lagging-coordinator.md
  @Test
  void servesDuringAnOutageThatBeganWithALagOfThreeRecords() {
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
    var isQuorumAvailable = new AtomicBoolean(true);
    var lag =
        new MetadataLag(
            environment,
            callback -> {
              if (isQuorumAvailable.get()) {
                callback.accept(8);
              }
            });
    var admissionBeforeOutage = lag.waitUntilNoTopicIsReplaced();
    link.advanceTime(100);
    assertThat(admissionBeforeOutage).isNotDone();
    isQuorumAvailable.set(false);
    link.advanceTime(60_000);

    var commit = lag.waitUntilNoTopicIsReplaced();
    var fetch = lag.waitUntilCurrent();
    link.advanceTime(5_000);

    List<Boolean> admissions = List.of(commit.resultNow(), fetch.resultNow());
    assertThatThrownBy(() -> assertThat(admissions).contains(true))
        .isInstanceOf(AssertionError.class);
  }
}
