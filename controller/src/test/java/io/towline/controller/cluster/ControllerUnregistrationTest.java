package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ControllerUnregistrationTest {
  private static final int REMOVED_ID = 7;
  private static final int VOTER_ID = 8;

  private ControllerFixture controller = new ControllerFixture(MetadataVersion.LATEST, Map.of());

  @Test
  void unregistersARemovedControllerOnce() {
    assertThat(registerController(REMOVED_ID)).isEqualTo(ErrorCode.NONE);

    assertThat(unregisterController(REMOVED_ID)).isEqualTo(ErrorCode.NONE);
    assertThat(unregisterController(REMOVED_ID)).isEqualTo(ErrorCode.CONTROLLER_ID_NOT_REGISTERED);
  }

  @Test
  void refusesEveryVoter() {
    registerController(VOTER_ID);

    assertThat(unregisterController(VOTER_ID)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(unregisterController(ControllerFixture.NODE_ID))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void storesAPlaceholderThatBlocksNothingBelowTheVersionOfTheRecord() {
    controller = new ControllerFixture(MetadataVersion.V4_0_IV3, Map.of());
    registerController(REMOVED_ID);

    assertThat(unregisterController(REMOVED_ID)).isEqualTo(ErrorCode.NONE);

    var cluster = controller.getImage().cluster();
    RegisterControllerRecord placeholder = cluster.controllers().get(REMOVED_ID);
    assertThat(placeholder.endPoints()).isEmpty();
    assertThat(placeholder.features()).containsAll(Feature.getSupportedRanges());
    assertThat(PeerCapabilities.hasOnlyTowlineControllers(cluster)).isTrue();
    assertThat(PeerCapabilities.hasOnlyHandoverControllers(cluster)).isTrue();
    assertThat(PeerCapabilities.hasLongLeases(cluster)).isFalse();
  }

  @Test
  void refusesBothRequestsBelowTheVersionOfRegistrations() {
    controller = new ControllerFixture(MetadataVersion.V3_6_IV2, Map.of());

    assertThat(registerController(REMOVED_ID)).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    assertThat(unregisterController(REMOVED_ID)).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
  }

  private ErrorCode registerController(int id) {
    var request = new ControllerRegistrationRequest(id, new Uuid(7, 7), true, List.of(), List.of());
    return ErrorCode.forCode(controller.call(request).errorCode());
  }

  private ErrorCode unregisterController(int id) {
    var handler =
        new UnregisterControllerHandler(ControllerFixture.NODE_ID, () -> Set.of(VOTER_ID));
    var response = controller.submit(handler, new UnregisterControllerRequest(id), 0);
    return ErrorCode.forCode(controller.awaitResponse(response).errorCode());
  }
}
