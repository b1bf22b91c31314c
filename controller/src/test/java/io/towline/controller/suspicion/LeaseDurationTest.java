package io.towline.controller.suspicion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.LeadershipLease;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A controller moves no leadership during a lease from a predecessor with another timeout. */
class LeaseDurationTest {
  @ParameterizedTest
  @CsvSource({"5000, 600", "600, 250", "0, 600"})
  void successorOutwaitsItsPredecessorsLease(int previousTimeoutMs, int timeoutMs) {
    List<SupportedFeature> features = PeerCapabilities.listControllerFeatures(previousTimeoutMs);

    assertThat(hasLeaseWhenReplaced(previousTimeoutMs, features, timeoutMs)).isFalse();
  }

  // Expected to fail: journal/bugs/other/U-001-lease-of-predecessor.md
  @Test
  void successorOutwaitsTheLongLeaseOfAControllerThatDoesNotAnnounceIt() {
    boolean hasLease = hasLeaseWhenReplaced(0, Feature.getSupportedRanges(), 600);

    assertThatThrownBy(() -> assertThat(hasLease).isFalse()).isInstanceOf(AssertionError.class);
  }

  /**
   * Returns whether broker 1, silent since a failover, still has its lease as its leadership moves.
   */
  private static boolean hasLeaseWhenReplaced(
      int previousTimeoutMs, List<SupportedFeature> previousFeatures, int timeoutMs) {
    ControllerFixture predecessor = createController(previousTimeoutMs);
    var lease = new LeadershipLease();
    lease.applyResponse(predecessor.call(predecessor.beginHeartbeat(1).build()), 0, 2_000);
    assertThat(lease.isValid(0)).isTrue();

    ControllerFixture successor = createController(timeoutMs);
    successor.startNewEpoch(
        new RegisterControllerRecordBuilder()
            .setControllerId(ControllerFixture.NODE_ID + 1)
            .setIncarnationId(IncarnationIds.generate(new SplittableRandom(2)))
            .setFeatures(previousFeatures)
            .build());
    int elapsedMs = 0;
    for (; successor.getPartition("a").leader() == 1; elapsedMs += 100) {
      successor.runFor(100, 2, 3);
    }
    return lease.isValid(elapsedMs);
  }

  private static ControllerFixture createController(int timeoutMs) {
    var controller =
        new ControllerFixture(
            MetadataVersion.LATEST,
            Map.of("towline.controller.suspicion.timeout.ms", Integer.toString(timeoutMs)));
    var random = new SplittableRandom(1);
    controller.commitRecords(
        new RegisterControllerRecordBuilder()
            .setControllerId(ControllerFixture.NODE_ID)
            .setIncarnationId(IncarnationIds.generate(random))
            .build());
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setIncarnationId(IncarnationIds.generateWithLeases(random))
              .build());
    }
    controller.createTopic("a", 1, 2, 3);
    controller.runFor(500, 1, 2, 3);
    return controller;
  }
}
