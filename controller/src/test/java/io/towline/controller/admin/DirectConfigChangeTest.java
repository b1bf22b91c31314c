package io.towline.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.metadata.ConfigResource;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Changes that no broker has checked, since the client sends them to the controller. */
class DirectConfigChangeTest {
  private static final Config CONFIG = new Config("test.properties", Map.of("node.id", "1000"));

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1);

  @Test
  void refusesLimitsThatAdmitNoAddress() {
    String overridesKey = "max.connections.per.ip.overrides";

    assertThat(alterDefault("max.connections.per.ip", IncrementalAlterConfigsRequest.SET, "0"))
        .isEqualTo(ErrorCode.INVALID_CONFIG);
    assertThat(alterDefault(overridesKey, IncrementalAlterConfigsRequest.SET, "127.0.0.1:5"))
        .isEqualTo(ErrorCode.NONE);
    assertThat(alterDefault("max.connections.per.ip", IncrementalAlterConfigsRequest.SET, "0"))
        .isEqualTo(ErrorCode.NONE);
    assertThat(alterDefault(overridesKey, IncrementalAlterConfigsRequest.DELETE, null))
        .isEqualTo(ErrorCode.INVALID_CONFIG);
  }

  // KAFKA-21785
  @Test
  void refusesToSetANullValue() {
    alterDefault("log.cleanup.policy", IncrementalAlterConfigsRequest.SET, "compact");

    assertThat(alterDefault("log.cleanup.policy", IncrementalAlterConfigsRequest.SET, null))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(controller.getImage().configs().get(ConfigResource.CLUSTER_DEFAULT))
        .containsEntry("log.cleanup.policy", "compact");
  }

  private ErrorCode alterDefault(String key, byte operation, String value) {
    var resource =
        new IncrementalAlterConfigsRequest.Resource(
            ConfigResource.BROKER,
            "",
            List.of(new IncrementalAlterConfigsRequest.Operation(key, operation, value)));
    var request = new IncrementalAlterConfigsRequest(List.of(resource), false);
    var handler =
        new IncrementalAlterConfigsHandler(
            new ConfigEditor(CONFIG, controller.core.getMinIsrChanges()), null);
    return ErrorCode.forCode(
        controller
            .awaitResponse(controller.submit(handler, request, 1))
            .responses()
            .getFirst()
            .errorCode());
  }
}
