package io.towline.broker.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.MetadataImage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMetadataLagBugsTest {
  /** No controller with the name reuse barrier is registered. */
  private final NameCheckFixture fixture =
      new NameCheckFixture(MetadataImage.EMPTY.withEndOffset(5));

  // journal/bugs/transactions/T-016-lagging-coordinator.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACommitWhileALiveQuorumIsUnreachableThroughEveryBroker(boolean isQueryPending) {
    disconnectQuorum(isQueryPending);
    var admission = fixture.nameCheck.waitUntilCurrent();
    fixture.link.advanceTime(5_000);

    boolean isAdmitted = admission.resultNow();
    assertThatThrownBy(() -> assertThat(isAdmitted).isFalse()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/transactions/T-016-lagging-coordinator.md
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesDuringAnOutageThatBeganWithALagOfThreeRecords(boolean isQueryPending) {
    fixture.quorumOffset = 8;
    var admissionBeforeOutage = fixture.nameCheck.waitUntilNoTopicIsReplaced();
    fixture.link.advanceTime(100);
    assertThat(admissionBeforeOutage).isNotDone();
    disconnectQuorum(isQueryPending);
    fixture.link.advanceTime(60_000);

    var commit = fixture.nameCheck.waitUntilNoTopicIsReplaced();
    var fetch = fixture.nameCheck.waitUntilCurrent();
    fixture.link.advanceTime(5_000);

    List<Boolean> admissions = List.of(commit.resultNow(), fetch.resultNow());
    assertThatThrownBy(() -> assertThat(admissions).contains(true))
        .isInstanceOf(AssertionError.class);
  }

  /**
   * Later queries fail at once, or stay pending beyond the test, so only a timeout ends a check.
   */
  private void disconnectQuorum(boolean isQueryPending) {
    fixture.quorumOffset = isQueryPending ? 8 : MetadataReadIndex.UNKNOWN_OFFSET;
    fixture.queryDelayMs = isQueryPending ? 600_000 : 0;
  }
}
