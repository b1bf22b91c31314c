package io.towline.bench.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record that changes only the partition epoch needs a refused expansion of that epoch. */
class EpochBumpCheckTest {
  private static final int NO_LEADER_CHANGE = -2;

  private final Checks checks = new Checks();
  private final ChangeTracker tracker = new ChangeTracker(checks);
  private final ClusterView view = new ClusterView(tracker);
  private final Partition partition = new Partition("topic", Uuid.ONE_UUID, 0);

  @BeforeEach
  void shrinkIsr() {
    partition.replicas = new int[] {1, 2, 3};
    partition.isr = new int[] {1, 2};
  }

  @Test
  void acceptsOnlyOneRecordAfterARefusal() {
    recordResponse(proposeIsr(1, 2, 3), Errors.INVALID_UPDATE_VERSION);
    commitUnchangedIsr();
    assertThat(checks.getViolations()).isEmpty();

    commitUnchangedIsr();
    assertViolation();
  }

  @Test
  void acceptsARecordThatPrecedesItsRefusal() {
    Change expansion = proposeIsr(1, 2, 3);
    commitUnchangedIsr();
    recordResponse(expansion, Errors.INVALID_UPDATE_VERSION);
    assertThat(checks.getViolations()).isEmpty();
  }

  @Test
  void reportsARecordWhoseExpansionIsAcknowledged() {
    Change expansion = proposeIsr(1, 2, 3);
    commitUnchangedIsr();
    recordResponse(expansion, Errors.NONE);
    assertViolation();
  }

  @Test
  void reportsARecordAfterARefusedShrink() {
    recordResponse(proposeIsr(1), Errors.INVALID_UPDATE_VERSION);
    commitUnchangedIsr();
    assertViolation();
  }

  @Test
  void reportsARetriedExpansionThatIsCommittedTwice() {
    Change expansion = proposeIsr(1, 2, 3);
    expansion.attemptCount = 2;
    commitIsr(1, 2, 3);
    commitUnchangedIsr();
    recordResponse(expansion, Errors.INVALID_UPDATE_VERSION);
    assertViolation();
  }

  private Change proposeIsr(int... isr) {
    return partition.beginChange(Change.Kind.ALTER_PARTITION, isr, 0);
  }

  private void recordResponse(Change change, Errors error) {
    tracker.recordResponse(change, error.code(), 0);
  }

  private void commitUnchangedIsr() {
    commitIsr(partition.isr);
  }

  private void commitIsr(int... isr) {
    view.applyUpdates(
        new Batch(view.appliedOffset, view.appliedOffset + 1, 1, 0, new byte[0], 1),
        List.of(new ClusterView.PartitionChange(partition, isr, null, NO_LEADER_CHANGE, null)),
        true);
  }

  private void assertViolation() {
    assertThat(checks.getViolations()).singleElement().asString().contains("repeats the previous");
  }
}
