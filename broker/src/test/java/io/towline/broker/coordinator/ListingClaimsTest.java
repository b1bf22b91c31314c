package io.towline.broker.coordinator;

import static io.towline.broker.coordinator.ListingHistory.OVERLAP_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ListingClaimsTest {
  private static final int CLIENT_HASH = 7;
  private static final int CLAIMANT_ID = 2;

  private final ListingHistory history = new ListingHistory();
  private final ListingClaims claims = new ListingClaims(history);

  @BeforeEach
  void claimPartition() {
    history.recordServingStart(-OVERLAP_MS);
    claims.addClaim(0, CLAIMANT_ID, 0);
  }

  @Test
  void endsAClaimWithoutADuplicateOnceTheClientIdIsIdle() {
    recordListing(50_000);

    assertThat(claims.findClaimant(0, CLIENT_HASH + 1, OVERLAP_MS - 1)).hasValue(CLAIMANT_ID);
    assertThat(claims.findClaimant(0, CLIENT_HASH + 1, OVERLAP_MS)).isEmpty();
    assertThat(claims.findClaimant(0, CLIENT_HASH, 109_999)).hasValue(CLAIMANT_ID);
    assertThat(claims.findClaimant(0, CLIENT_HASH, 110_000)).isEmpty();
    assertThat(mayBeOmitted(110_000)).isFalse();
  }

  /** The claimant would repeat the entries for 60 s after the end of the claim. */
  @Test
  void keepsAClaimWhileTheClientIdKeepsListing() {
    for (long nowMs = 0; nowMs < 3_600_000; nowMs += OVERLAP_MS - 1) {
      assertThat(claims.findClaimant(0, CLIENT_HASH, nowMs)).hasValue(CLAIMANT_ID);
      recordListing(nowMs);
    }
  }

  @Test
  void keepsAClaimForAListingThatReachedTheSuccessorLast() {
    claims.renewClaim(0, CLIENT_HASH, 50_000);
    recordOmission(51_000);

    assertThat(claims.findClaimant(0, CLIENT_HASH, 110_999)).hasValue(CLAIMANT_ID);
    assertThat(claims.findClaimant(0, CLIENT_HASH, 111_000)).isEmpty();
    assertThat(mayBeOmitted(111_000)).isFalse();
  }

  @Test
  void endsAClaimForAClientIdThatAsksOnlyTheSuccessor() {
    long endMs = ListingClaims.MAX_AGE_MS;
    recordOmission(endMs - 1);

    assertThat(claims.findClaimant(0, CLIENT_HASH, endMs - 1)).hasValue(CLAIMANT_ID);
    assertThat(claims.findClaimant(0, CLIENT_HASH, endMs)).isEmpty();
    assertThat(mayBeOmitted(endMs + OVERLAP_MS - 2)).isTrue();
  }

  @Test
  void renewsAClaimForAllClientIdsIfTooManyRenewIt() {
    int clientCount = ListingHistory.MAX_CLIENT_COUNT;
    for (int clientHash = 0; clientHash < clientCount; clientHash++) {
      claims.renewClaim(0, clientHash, 50_000);
    }
    assertThat(claims.findClaimant(0, clientCount + 1, OVERLAP_MS)).isEmpty();

    claims.renewClaim(0, clientCount, 50_000);

    assertThat(claims.findClaimant(0, clientCount + 1, OVERLAP_MS)).hasValue(CLAIMANT_ID);
  }

  @Test
  void dropsOnlyTheClaimsOfAFencedBroker() {
    claims.addClaim(1, CLAIMANT_ID + 1, 0);

    claims.removeClaimsOf(CLAIMANT_ID);

    assertThat(claims.findClaimant(0, CLIENT_HASH, 1)).isEmpty();
    assertThat(claims.findClaimant(1, CLIENT_HASH, 1)).hasValue(CLAIMANT_ID + 1);
  }

  private void recordListing(long nowMs) {
    recordOmission(nowMs);
    claims.renewClaim(0, CLIENT_HASH, nowMs);
  }

  private void recordOmission(long nowMs) {
    history.recordListing(CLIENT_HASH, /* connectionId= */ 1, new BitSet(), 1, nowMs);
  }

  private boolean mayBeOmitted(long nowMs) {
    return history.mayBeOmitted(
        CLIENT_HASH, 0, /* hasReturned= */ false, /* hasCurrentBrokers= */ false, nowMs);
  }
}
