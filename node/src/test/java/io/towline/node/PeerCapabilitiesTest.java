package io.towline.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Cluster;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerCapabilitiesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final MetadataImageBuilder image = MetadataImage.EMPTY.toBuilder();

  @Test
  void readsTheVersionOfEachKindOfBroker() {
    registerBroker(1, Uuid.generate(random), Feature.getSupportedRanges());
    registerBroker(2, IncarnationIds.generateWithLeases(random), Feature.getSupportedRanges());
    registerBroker(
        3, IncarnationIds.generateWithLeases(random), PeerCapabilities.listBrokerFeatures());
    registerBroker(
        4,
        IncarnationIds.generateWithLeases(random),
        List.of(new SupportedFeature("towline.peer.version", (short) 0, Short.MAX_VALUE)));

    assertThat(List.of(1, 2, 3, 4, 5))
        .map(id -> PeerCapabilities.getBrokerVersion(image.cluster(), id))
        .containsExactly(
            PeerVersion.STOCK_OR_UNKNOWN,
            PeerVersion.RELEASE_0_3,
            PeerVersion.CURRENT,
            PeerVersion.CURRENT,
            PeerVersion.STOCK_OR_UNKNOWN);
  }

  @Test
  void requiresARegistrationWithTheVersionFromEveryVoter() {
    registerController(
        1, IncarnationIds.generate(random), PeerCapabilities.listControllerFeatures(600));
    registerController(2, IncarnationIds.generate(random), Feature.getSupportedRanges());
    Cluster cluster = image.cluster();

    assertThat(PeerCapabilities.areAllVotersAtLeast(cluster, List.of(1), PeerVersion.CURRENT))
        .isTrue();
    assertThat(PeerCapabilities.areAllVotersAtLeast(cluster, List.of(1, 2), PeerVersion.CURRENT))
        .isFalse();
    assertThat(
            PeerCapabilities.areAllVotersAtLeast(cluster, List.of(1, 3), PeerVersion.RELEASE_0_3))
        .isFalse();
    assertThat(PeerCapabilities.areAllVotersAtLeast(cluster, List.of(), PeerVersion.RELEASE_0_3))
        .isFalse();
    assertThat(PeerCapabilities.areAllControllersAtLeast(cluster, PeerVersion.RELEASE_0_3))
        .isTrue();
  }

  @Test
  void lowersTheVersionAfterARollback() {
    registerController(
        1, IncarnationIds.generate(random), PeerCapabilities.listControllerFeatures(0));
    registerController(1, Uuid.generate(random), Feature.getSupportedRanges());

    assertThat(PeerCapabilities.getControllerVersion(image.cluster(), 1))
        .isEqualTo(PeerVersion.STOCK_OR_UNKNOWN);
  }

  private void registerBroker(int brokerId, Uuid incarnationId, List<SupportedFeature> features) {
    image.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(brokerId)
            .setIncarnationId(incarnationId)
            .setFeatures(features)
            .build());
  }

  private void registerController(
      int controllerId, Uuid incarnationId, List<SupportedFeature> features) {
    image.replay(
        new RegisterControllerRecordBuilder()
            .setControllerId(controllerId)
            .setIncarnationId(incarnationId)
            .setFeatures(features)
            .build());
  }
}
