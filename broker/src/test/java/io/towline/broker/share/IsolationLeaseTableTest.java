package io.towline.broker.share;

import static io.towline.broker.share.IsolationLeaseTable.LEASE_DURATION_MS;
import static io.towline.broker.share.IsolationLeaseTable.MAX_LEASE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.extension.IsolationLeaseSignal;
import org.junit.jupiter.api.Test;

class IsolationLeaseTableTest {
  private final IsolationLeaseTable table = new IsolationLeaseTable();

  @Test
  void grantsAMembersLeaseToOneLeaderUntilItsRelease() {
    assertThat(table.applySignal(createAcquisition("a", 1, 1), 0)).isTrue();
    assertThat(table.applySignal(createAcquisition("a", 2, 1), 0)).isFalse();
    assertThat(table.applySignal(createAcquisition("b", 2, 2), 0)).isTrue();

    table.applySignal(createAcquisition("a", 1, 1).toRelease(), 0);

    assertThat(table.applySignal(createAcquisition("a", 2, 3), 0)).isTrue();
  }

  @Test
  void ignoresTheReleaseOfAnotherAcquisition() {
    table.applySignal(createAcquisition("a", 1, 1), 0);
    table.applySignal(createAcquisition("a", 1, 2), 0);

    table.applySignal(createAcquisition("a", 1, 1).toRelease(), 0);
    table.applySignal(createAcquisition("a", 2, 2).toRelease(), 0);

    assertThat(table.applySignal(createAcquisition("a", 2, 3), 0)).isFalse();
  }

  @Test
  void expiresALeaseAfterItsLastRenewal() {
    table.applySignal(createAcquisition("a", 1, 1), 0);
    table.applySignal(createAcquisition("b", 1, 2), 0);
    table.applySignal(createAcquisition("a", 1, 1), 1);

    assertThat(table.applySignal(createAcquisition("a", 2, 1), LEASE_DURATION_MS)).isFalse();
    assertThat(table.applySignal(createAcquisition("b", 2, 2), LEASE_DURATION_MS)).isTrue();
    assertThat(table.applySignal(createAcquisition("a", 2, 3), LEASE_DURATION_MS + 1)).isTrue();
  }

  @Test
  void refusesOnlyNewLeasesAtItsLimit() {
    for (int index = 0; index < MAX_LEASE_COUNT; index++) {
      assertThat(table.applySignal(createAcquisition("member-" + index, 1, index), 0)).isTrue();
    }

    assertThat(table.applySignal(createAcquisition("a", 1, 0), 0)).isFalse();
    assertThat(table.applySignal(createAcquisition("member-0", 1, 0), 0)).isTrue();
  }

  private static IsolationLeaseSignal createAcquisition(
      String memberId, int leaderId, long sequence) {
    return new IsolationLeaseSignal("group", memberId, /* isRelease= */ false, leaderId, sequence);
  }
}
