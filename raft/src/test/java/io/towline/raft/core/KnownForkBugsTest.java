package io.towline.raft.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.Request;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownForkBugsTest {
  // journal/bugs/quorum/Q-040-fork-with-snapshot.md
  @Test
  void soleVoterRefusesTheFetchOfAStockNodeOfTheGrownQuorum() {
    FetchRequest stockFetch =
        new FetchRequestBuilder(ForkTest.buildFetchAfterCommit(2, 1, 2, 3))
            .setForgottenTopicsData(List.of())
            .build();

    var response = (FetchResponse) ForkTest.restartOnSnapshot(4).call(stockFetch);

    assertThatThrownBy(() -> assertThat(response.responses()).isEmpty())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-040-fork-with-snapshot.md
  @Test
  void soleVoterWithASnapshotOfAnotherReleaseRefusesTheFetchOfTheGrownQuorum() {
    FetchRequest fetch = ForkTest.buildFetchAfterCommit(2, 1, 2, 3);

    var response = (FetchResponse) ForkTest.startOnSnapshot(4, CommittedVoters.STATIC).call(fetch);

    assertThatThrownBy(() -> assertThat(response.responses()).isEmpty())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-040-fork-with-snapshot.md
  @Test
  void copyThatHasAddedAVoterContradictsTheGrownQuorum() {
    var copy = new CommittedVoters(1, new LogPosition(200, 5), new LogPosition(300, 5));
    CommittedVoters majority = CommittedVoters.createAt(3, new LogPosition(100, 2));

    assertThatThrownBy(() -> assertThat(copy.contradicts(majority)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/quorum/Q-040-fork-with-snapshot.md
  @Test
  void soleVoterRefusesTheFirstFetchOfAnUpgradedNodeWithoutASnapshot() {
    ScriptedReplica upgraded = ForkTest.startFollower(2, 1, 2, 3);
    Request<?> fetch = upgraded.waitForRequests(FetchRequest.class).getLast().request();

    var response = (FetchResponse) ForkTest.restartOnSnapshot(4).call(fetch);

    assertThatThrownBy(() -> assertThat(response.responses()).isEmpty())
        .isInstanceOf(AssertionError.class);
  }
}
