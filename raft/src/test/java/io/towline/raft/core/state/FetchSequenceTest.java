package io.towline.raft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchSequenceTest {
  private final FetchSequence sequence = new FetchSequence();

  @Test
  void confirmsOnlyAfterTheSecondResponseOnAConnection() {
    exchangeFetch("first", 1);
    exchangeFetch("first", 1);
    assertThat(sequence.getConfirmedRound()).isZero();
    exchangeFetch("first", 2);
    assertThat(sequence.getConfirmedRound()).isOne();
  }

  @Test
  void doesNotConfirmByARetryOnAnotherConnection() {
    exchangeFetch("first", 0);
    exchangeFetch("first", 1);
    exchangeFetch("second", 1);
    sequence.recordRequest("second");
    assertThat(sequence.getConfirmedRound()).isZero();
  }

  private void exchangeFetch(String connection, long round) {
    sequence.recordRequest(connection);
    sequence.recordResponse(connection, round);
  }
}
