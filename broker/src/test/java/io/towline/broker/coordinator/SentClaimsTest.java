package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SentClaimsTest {
  private static final int CLIENT_HASH = 7;
  private static final int SUCCESSOR_ID = 2;
  private static final int STOCK_ID = 3;
  private static final long MOVE_TIME_MS = 100_000;

  private final SentClaims claims = new SentClaims();

  @BeforeEach
  void claimPartition() {
    claims.addClaim(0, SUCCESSOR_ID, 0);
  }

  @Test
  void listsAPartitionForOneOverlapPeriodAfterItsMoveToStock() {
    claims.recordMove(0, STOCK_ID, MOVE_TIME_MS);

    assertThat(mustList(STOCK_ID, MOVE_TIME_MS + OVERLAP_MS - 1)).isTrue();
    assertThat(mustList(STOCK_ID, MOVE_TIME_MS + OVERLAP_MS)).isFalse();
  }

  @Test
  void listsAPartitionWhoseMoveIsNotRecordedYet() {
    assertThat(mustList(STOCK_ID, MOVE_TIME_MS)).isTrue();
  }

  /** The successor keeps the claim if it has skipped the images with the other leader. */
  @Test
  void listsAPartitionThatHasReturnedToTheSuccessorUntilTheClaimEnds() {
    claims.recordMove(0, STOCK_ID, 1);
    claims.recordMove(0, SUCCESSOR_ID, 2);
    long endTimeMs = SentClaims.MAX_AGE_MS;

    assertThat(mustList(SUCCESSOR_ID, endTimeMs - 1)).isTrue();
    assertThat(claims.renewClaim(0, CLIENT_HASH + 1, SUCCESSOR_ID, false, endTimeMs)).isFalse();
  }

  @Test
  void listsAPartitionUntilTheClientIdIsIdle() {
    long intervalMs = SentClaims.MAX_AGE_MS - 1;
    for (int round = 1; round <= 10; round++) {
      assertThat(mustList(SUCCESSOR_ID, round * intervalMs)).isTrue();
    }

    assertThat(mustList(SUCCESSOR_ID, 11 * intervalMs + 1)).isFalse();
  }

  private boolean mustList(int leaderId, long nowMs) {
    return claims.renewClaim(0, CLIENT_HASH, leaderId, leaderId == STOCK_ID, nowMs);
  }
}
