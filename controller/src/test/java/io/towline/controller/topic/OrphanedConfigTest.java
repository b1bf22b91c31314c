package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A stock node's snapshot has configs of the deleted topic "a". */
class OrphanedConfigTest {
  private static final ConfigResource RESOURCE = ConfigResource.ofTopic("a");
  private static final ConfigRecord RETENTION =
      new ConfigRecord(ConfigResource.TOPIC, "a", "retention.ms", "1000");

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1);

  @Test
  void creationDeletesTheControllersOrphanedConfigs() {
    controller.startNewEpoch(
        RETENTION, new ConfigRecord(ConfigResource.TOPIC, "a", "cleanup.policy", "compact"));
    var entry = new CreateTopicsRequest.ConfigEntry("cleanup.policy", "compact");
    var topic = new CreateTopicsRequest.Topic("a", 1, (short) 1, List.of(), List.of(entry));

    controller.call(new CreateTopicsRequest(List.of(topic), 0, false));

    assertThat(controller.getImage().configs().get(RESOURCE))
        .isEqualTo(Map.of("cleanup.policy", "compact"));
  }

  @Test
  void replayDeletesANodesOrphanedConfigsUnlessAStockControllerMayLead() {
    registerController(1001, IncarnationIds.generate(new SplittableRandom(1)));
    assertThat(replayCreationAfterOrphanedConfig()).isEmpty();

    registerController(1002, new Uuid(1, 2));
    assertThat(replayCreationAfterOrphanedConfig()).containsOnlyKeys("retention.ms");
  }

  private Map<String, String> replayCreationAfterOrphanedConfig() {
    MetadataImageBuilder builder = controller.getImage().toBuilder();
    builder.replay(RETENTION);
    builder.replay(new TopicRecord("a", new Uuid(3, 4)));
    return builder.configs().get(RESOURCE);
  }

  private void registerController(int controllerId, Uuid incarnationId) {
    var endpoint = new RegisteredEndpoint("CONTROLLER", "localhost", 9000, (short) 0);
    var registration =
        new ControllerRegistrationRequest(
            controllerId, incarnationId, false, List.of(endpoint), Feature.getSupportedRanges());
    assertThat(controller.call(registration).errorCode()).isZero();
  }
}
