package io.towline.controller.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TwoReplicaTopicsTest {
  private static final String MIN_ISR = "min.insync.replicas";

  private ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  @Test
  void lowersTheMinimumOnlyWhileATopicHasTwoReplicas() {
    controller.createTopic("a", 1, 2);
    controller.createTopic("b", 1, 2, 3);
    assertThat(getOverrides("a")).containsEntry(MIN_ISR, "1");
    assertThat(getOverrides("b")).isEmpty();
    controller.reassignPartition("a", 1, 3);
    assertThat(getOverrides("a")).containsEntry(MIN_ISR, "1");
    controller.reassignPartition("a", 1, 2, 3);
    assertThat(getOverrides("a")).isEmpty();
  }

  @Test
  void lowersTheMinimumUntilASingleReplicaHasBeenCopied() {
    controller.createTopic("a", 1);

    controller.reassignPartition("a", 1, 2, 3);
    assertThat(getOverrides("a")).containsEntry(MIN_ISR, "1");

    assertThat(controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3)))
        .isEqualTo(ErrorCode.NONE);
    assertThat(getOverrides("a")).isEmpty();
  }

  @Test
  void keepsTheOnlyReplicaOfAnOfflinePartitionEligible() {
    controller.createTopic("a", 1);
    controller.killBrokers(1);

    controller.reassignPartition("a", 2);

    assertThat(getOverrides("a")).containsEntry(MIN_ISR, "1");
    assertThat(controller.getPartition("a").elr()).containsExactly(1);
  }

  @Test
  void clearsTheElrWhenItLowersTheMinimum() {
    controller.createTopic("a", 1, 2, 3);
    controller.killBrokers(3, 2);
    controller.reassignPartition("a", 1, 2);
    assertThat(getOverrides("a")).containsEntry(MIN_ISR, "1");
    assertThat(controller.getPartition("a").elr()).isEmpty();
  }

  @Test
  void keepsAMinimumFromTheControllersFile() {
    controller =
        new ControllerFixture(MetadataVersion.LATEST, Map.of(MIN_ISR, "2")).startBrokers(1, 2);
    controller.createTopic("a", 1, 2);
    assertThat(getOverrides("a")).isEmpty();
  }

  private Map<String, String> getOverrides(String topicName) {
    return controller.getImage().configs().get(ConfigResource.ofTopic(topicName));
  }
}
