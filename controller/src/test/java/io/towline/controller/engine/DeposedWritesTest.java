package io.towline.controller.engine;

import static io.towline.controller.ControllerFixture.buildCreation;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DeposedWritesTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2);

  @Test
  void answersEachChangeWithItsOutcomeInTheLog() {
    var committed = appendCreation("a");
    var lost = appendCreation("b");
    var queued = controller.submit(buildCreation("c", 1, 1));
    controller.resignLeadership();
    assertThat(getError(queued)).isEqualTo(ErrorCode.NOT_CONTROLLER);
    assertThat(committed).isNotDone();
    controller.commitBatch();
    assertThat(getError(committed)).isEqualTo(ErrorCode.NONE);
    assertThat(lost).isNotDone();
    controller.loseLeadership();
    assertThat(getError(lost)).isEqualTo(ErrorCode.NOT_CONTROLLER);
  }

  @Test
  void timesOutWhileTheOutcomeIsUnknown() {
    var creation = appendCreation("a");
    controller.resignLeadership();
    controller.poll();
    controller.pause(DeposedWrites.TIMEOUT_MS);
    controller.poll();
    assertThat(getError(creation)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void timesOutWhenTheProcessStops() {
    var creation = appendCreation("a");
    controller.core.getEngine().stop();
    assertThat(getError(creation)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void timesOutAfterOnlyTheFirstStepHasCommitted() {
    controller.call(buildCreation("a", 6_000, 2));
    controller.killBrokers(1, 2);
    controller.startBrokers(1);
    var election = controller.submit(new ElectLeadersRequest((byte) 1, null, 0));
    controller.poll();
    controller.commitBatch();
    controller.loseLeadership();
    assertThat(election.resultNow().errorCode()).isEqualTo(ErrorCode.REQUEST_TIMED_OUT.code());
  }

  @Test
  void redirectsARequestOfANodeImmediately() {
    var registration = controller.submit(controller.beginRegistration(3).build());
    controller.poll();
    controller.resignLeadership();
    assertThat(registration.resultNow().errorCode()).isEqualTo(ErrorCode.NOT_CONTROLLER.code());
  }

  private CompletableFuture<CreateTopicsResponse> appendCreation(String name) {
    var response = controller.submit(buildCreation(name, 1, 1));
    controller.poll();
    return response;
  }

  private static ErrorCode getError(CompletableFuture<CreateTopicsResponse> response) {
    return ErrorCode.forCode(response.resultNow().topics().getFirst().errorCode());
  }
}
