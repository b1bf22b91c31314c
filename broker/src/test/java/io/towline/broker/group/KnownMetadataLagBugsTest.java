package io.towline.broker.group;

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
  void refusesACommitWhileTheLagIsUndetected() {
    var link = new ScriptedLink();
    var environment = new ScriptedEnvironment(link, MetadataImage.EMPTY.withEndOffset(5));
    var lag = new MetadataLag(environment, callback -> callback.accept(8));

    var commitAdmission = lag.waitIfLagging();
    link.advanceTime(5_000);
    var fetchAdmission = lag.waitUntilCurrent();
    link.advanceTime(5_000);
    assertThat(fetchAdmission).isCompletedExceptionally();
    assertThat(commitAdmission).isDone();

    assertThatThrownBy(() -> assertThat(commitAdmission).isCompletedExceptionally())
        .isInstanceOf(AssertionError.class);
  }
}
