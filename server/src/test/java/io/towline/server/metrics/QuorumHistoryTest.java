package io.towline.server.metrics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuorumHistoryTest {
  private long nowMs;
  private final QuorumHistory history = new QuorumHistory(() -> MILLISECONDS.toNanos(nowMs));

  @Test
  void countsAnOutageFromTheLastCommitAndAcrossFailedElections() {
    recordLeader(0, 1, 1, 0);
    recordLeader(10_000, -1, 1, 3_000);
    recordLeader(30_000, -1, 2, 23_000);
    recordLeader(44_500, 2, 3, 0);
    assertThat(history.getElections())
        .extracting(QuorumHistory.Election::durationMs)
        .containsExactly(37_500L);
  }

  @Test
  void listsALongOutageWithoutAnElectionButNoShortOne() {
    recordLeader(0, 1, 1, 0);
    recordLeader(1_000, -1, 1, 600);
    recordLeader(1_100, 1, 1, 0);
    recordLeader(2_000, -1, 1, 500);
    recordLeader(12_000, 1, 1, 0);
    assertThat(history.getElections())
        .extracting(QuorumHistory.Election::durationMs)
        .containsExactly(10_500L);
  }

  @Test
  void includesTheDetectionOfAShortPause() {
    recordLeader(0, 1, 1, 0);
    assertThat(history.getOutageMs()).isEqualTo(-1);
    recordLeader(1_460, -1, 1, 460);
    assertThat(history.getOutageMs()).isEqualTo(460);
    recordLeader(1_480, 2, 2, 480);

    assertThat(history.getElections())
        .singleElement()
        .returns(480L, QuorumHistory.Election::durationMs)
        .returns(20L, QuorumHistory.Election::electionMs);
    assertThat(history.getOutageMs()).isEqualTo(-1);
  }

  @Test
  void omitsTheLeaderThatIsLearnedAtStartUp() {
    recordLeader(100, -1, 7, 0);
    recordLeader(3_000, 1, 9, 0);
    assertThat(history.getElections()).isEmpty();
  }

  private void recordLeader(long timeMs, int leaderId, int epoch, long idleMs) {
    nowMs = timeMs;
    history.recordLeader(leaderId, epoch, MILLISECONDS.toNanos(idleMs));
  }
}
