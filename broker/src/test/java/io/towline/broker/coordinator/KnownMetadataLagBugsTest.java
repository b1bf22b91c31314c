package io.towline.broker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedEnvironment;
import io.towline.broker.ScriptedLink;
import io.towline.metadata.MetadataImage;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMetadataLagBugsTest {
  // journal/bug-T-16-lagging-coordinator.md
  @Test
  void refusesACommitWhileALiveQuorumIsUnreachableThroughEveryBroker() {
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
    var lag =
        new MetadataLag(
            environment, callback -> environment.schedule(60_000, () -> callback.accept(8)));

    var admission = lag.waitUntilCurrent();
    link.advanceTime(5_000);

    boolean isAdmitted = admission.resultNow();
    assertThatThrownBy(() -> assertThat(isAdmitted).isFalse()).isInstanceOf(AssertionError.class);
  }
}
