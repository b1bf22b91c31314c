package io.towline.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.controller.ControllerFixture;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnregisteredVoterTest {
  @ParameterizedTest
  @CsvSource({
    "metadata.version, 21, NONE",
    "metadata.version, 33, INVALID_UPDATE_VERSION",
    "group.version, 1, INVALID_UPDATE_VERSION"
  })
  void acceptsOnlyTheLevelsOfTheOldestReleaseUntilControllersRegister(
      String feature, short level, ErrorCode expected) {
    var controller = new ControllerFixture(MetadataVersion.V3_6_IV2, Map.of());
    var config =
        new Config(
            "test.properties",
            Map.of(
                "node.id",
                "1000",
                "controller.quorum.voters",
                "1000@localhost:1,1001@localhost:2"));
    var update =
        new UpdateFeaturesRequest.Update(feature, level, false, UpdateFeaturesRequest.UPGRADE);

    var response =
        controller.submit(
            new UpdateFeaturesHandler(config, null, controller.core.getMinIsrChanges()),
            new UpdateFeaturesRequest(0, List.of(update), false),
            2);

    assertThat(controller.awaitResponse(response).errorCode()).isEqualTo(expected.code());
  }
}
