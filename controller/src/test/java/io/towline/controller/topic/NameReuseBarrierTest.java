package io.towline.controller.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.TopicNames;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequestBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NameReuseBarrierTest {
  private static final String NAME = "orders";
  private static final int FENCING_DELAY_MS = 10_000;

  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsUntilEveryUnfencedBrokerHasAppliedTheDeletion(boolean hasFailover) {
    controller.createTopic(NAME, 1);
    var laggingHeartbeat = controller.beginHeartbeat(2).build();
    deleteTopic();
    if (hasFailover) {
      controller.startNewEpoch();
    }

    var creation = submitCreation(30_000);
    controller.call(laggingHeartbeat);
    controller.runFor(3_000, 1, 3, 4);
    assertThat(creation).isNotDone();
    controller.createTopic("unrelated", 2);

    controller.runFor(200, 2);
    assertThat(getError(creation)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void waitsForADeletionThatHasNotCommitted() {
    controller.createTopic(NAME, 1);
    IntStream.rangeClosed(1, 4)
        .forEach(id -> controller.call(controller.beginHeartbeat(id).build()));
    var deletion = controller.submit(buildDeletion(List.of(NAME)), 5);
    var creation = submitCreation(30_000);

    controller.runFor(1_000);

    assertThat(deletion).isDone();
    assertThat(creation).isNotDone();
  }

  @Test
  void ignoresAFencedLeaderOnceAFollowerHasAppliedTheDeletion() {
    controller.createTopic(NAME, 1, 2, 3);
    deleteTopic();

    assertThat(recreateTopic(3, 4)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesUntilAMemberOfAnUnresponsiveIsrReturns(boolean isFencedBeforeDeletion) {
    controller.createTopic(NAME, 1, 2);
    controller.runFor(isFencedBeforeDeletion ? FENCING_DELAY_MS : 0, 3, 4);
    deleteTopic();
    controller.startNewEpoch();

    var creation = submitCreation(30_000);
    controller.runFor(FENCING_DELAY_MS, 3, 4);

    assertThat(getError(creation)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(creation.resultNow().topics().getFirst().errorMessage())
        .contains("2]", "unregister");
    assertThat(controller.getImage().getTopic(NAME)).isNull();
    controller.runFor(100, 2);
    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {TopicNames.CONSUMER_OFFSETS, TopicNames.TRANSACTION_STATE})
  void refusesUntilAnUnresponsiveCoordinatorIsUnregistered(String coordinatorTopic) {
    controller.createTopic(coordinatorTopic, 1);
    controller.createTopic(NAME, 4);
    deleteTopic();
    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);

    controller.call(new UnregisterBrokerRequest(1));

    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {TopicNames.CONSUMER_OFFSETS, TopicNames.TRANSACTION_STATE})
  void refusesUntilAFollowerHasAppliedTheFencingOfALaggingCoordinator(String coordinatorTopic) {
    controller.createTopic(coordinatorTopic, 1, 2);
    controller.createTopic(NAME, 4);
    deleteTopic();
    controller.runFor(2_000, 2, 3, 4);

    var creation = submitCreation(30_000);
    controller.runFor(FENCING_DELAY_MS + 2_000, 3, 4);

    assertThat(getError(creation)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    controller.runFor(100, 2);
    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void ignoresASoleReplicaThatHasStopped(boolean isCleanShutdown, boolean hasFailover) {
    controller.createTopic(NAME, 1);
    stopFirstBroker(isCleanShutdown);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    deleteTopic();

    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetsTheExitOfABrokerThatSendsAnotherHeartbeat(boolean isNewProcess) {
    controller.createTopic(NAME, 1);
    stopFirstBroker(false);
    if (isNewProcess) {
      controller.restartBrokerCleanly(1);
    }
    controller.runFor(1_000, 1, 2, 3, 4);
    controller.runFor(FENCING_DELAY_MS, 2, 3, 4);
    controller.startNewEpoch();
    deleteTopic();

    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAfterAnUnprovenExitUntilTheBrokerReturns(boolean hasFailover) {
    controller.createTopic(NAME, 1);
    controller.core.handleImminentExit(1, controller.getBroker(1).epoch(), false);
    controller.killBrokers(1);
    if (hasFailover) {
      controller.startNewEpoch();
    }
    deleteTopic();

    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
    assertThat(recreateTopic(1, 2, 3, 4)).isEqualTo(ErrorCode.NONE);
  }

  // Expected to fail: journal/bugs/replication/R-581-killed-voter-blocks-name.md
  @Test
  void reusesTheNameOfATopicWhoseOnlyBrokerWasKilledWithoutAProof() {
    controller.createTopic(NAME, 1);
    controller.core.handleImminentExit(1, controller.getBroker(1).epoch(), false);
    controller.killBrokers(1);
    deleteTopic();
    controller.runFor(60_000, 2, 3, 4);

    ErrorCode error = recreateTopic(2, 3, 4);

    assertThatThrownBy(() -> assertThat(error).isEqualTo(ErrorCode.NONE))
        .hasMessageContaining("but was: REQUEST_TIMED_OUT");
  }

  @Test
  void refusesAfterTheReleaseOfABrokerThatLacksTheDeletion() {
    controller.createTopic(NAME, 1);
    var laggingHeartbeat = controller.beginHeartbeat(1).setWantShutDown(true).build();
    deleteTopic();

    assertThat(controller.call(laggingHeartbeat).shouldShutDown()).isTrue();

    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);
  }

  @Test
  void releasesALeaderOnlyOnceItHasAppliedItsResignation() {
    controller.createTopic(NAME, 1);
    var laggingHeartbeat = controller.beginHeartbeat(1).setWantShutDown(true).build();
    controller.call(laggingHeartbeat);
    controller.runFor(200, 2, 3, 4);

    assertThat(controller.call(laggingHeartbeat).shouldShutDown()).isFalse();

    var currentHeartbeat = controller.beginHeartbeat(1).setWantShutDown(true).build();
    assertThat(controller.call(currentHeartbeat).shouldShutDown()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unfencesNoBrokerThatLacksTheDeletionOfAReusableName(boolean hasFailover) {
    controller.createTopic(NAME, 1, 2, 3);
    controller.runFor(FENCING_DELAY_MS, 2, 3, 4);
    var laggingHeartbeat = controller.beginHeartbeat(1).build();
    deleteTopic();
    controller.runFor(3_000, 2, 3, 4);
    assertThat(TopicTombstone.streamNames(controller.getImage())).isEmpty();
    if (hasFailover) {
      controller.startNewEpoch();
    }

    assertThat(controller.call(laggingHeartbeat).isFenced()).isTrue();
    assertThat(controller.call(controller.beginHeartbeat(1).build()).isFenced()).isFalse();
  }

  @Test
  void unfencesALaggingBrokerWhileFurtherTopicsAreDeleted() {
    controller.createTopic(NAME, 1, 2, 3);
    controller.runFor(FENCING_DELAY_MS, 2, 3, 4);
    var firstHeartbeat = controller.beginHeartbeat(1).build();
    deleteTopic();
    assertThat(recreateTopic(2, 3, 4)).isEqualTo(ErrorCode.NONE);
    controller.call(firstHeartbeat);
    var secondHeartbeat = controller.beginHeartbeat(1).build();

    deleteTopic();
    controller.runFor(3_000, 2, 3, 4);

    assertThat(controller.call(secondHeartbeat).isFenced()).isFalse();
    assertThat(TopicTombstone.streamNames(controller.getImage())).hasSize(1);
  }

  @Test
  void removesTheStoredExitOfAnUnregisteredBroker() {
    controller.createTopic(NAME, 1);
    int initialCount = controller.getImage().configs().byResource().size();
    stopFirstBroker(true);

    controller.call(new UnregisterBrokerRequest(1));

    assertThat(controller.getImage().configs().byResource().size()).isEqualTo(initialCount);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 15, REPLICA_NOT_AVAILABLE",
    "3000, 3, REQUEST_TIMED_OUT",
    "60000, 15, REQUEST_TIMED_OUT"
  })
  void refusesAfterTheTimeoutWhileABrokerLags(
      int timeoutMs, int waitSeconds, ErrorCode expectedError) {
    controller.createTopic(NAME, 1);
    var laggingHeartbeat = controller.beginHeartbeat(1).build();
    deleteTopic();

    var creation = submitCreation(timeoutMs);
    for (int second = 0; second < waitSeconds; second++) {
      controller.call(laggingHeartbeat);
      assertThat(creation).isNotDone();
      controller.runFor(1_000, 2, 3, 4);
    }

    assertThat(getError(creation)).isEqualTo(expectedError);
  }

  @Test
  void removesTheTombstoneOnceTheNameIsReusable() {
    controller.createTopic(NAME, 1);
    var initialConfigs = controller.getImage().configs().byResource().size();
    deleteTopic();
    controller.runFor(3_000, 2, 3, 4);
    assertThat(TopicTombstone.streamNames(controller.getImage())).hasSize(1);

    controller.runFor(3_000, 1, 2, 3, 4);

    assertThat(controller.getImage().configs().byResource().size()).isEqualTo(initialConfigs);
  }

  @Test
  void removesTheTombstoneOfANameThatAStockControllerHasReused() {
    controller.createTopic(NAME, 1);
    deleteTopic();

    controller.startNewEpoch(new TopicRecord(NAME, new Uuid(7, 7)));
    controller.runFor(2_000);

    assertThat(TopicTombstone.streamNames(controller.getImage())).isEmpty();
  }

  @Test
  void requiresEveryBrokerIfTheIsrsExceedTheSizeOfAValue() {
    int[] brokerIds = IntStream.range(1_000_000_000, 1_000_000_060).toArray();
    controller.runFor(FENCING_DELAY_MS);
    for (int brokerId : brokerIds) {
      controller.startBroker(
          controller
              .beginRegistration(brokerId)
              .setListeners(controller.getBroker(1).endpoints())
              .build());
    }
    List<CreateTopicsRequest.Assignment> assignments =
        IntStream.range(0, 2_000)
            .mapToObj(index ->
                new CreateTopicsRequest.Assignment(
                    index,
                    new int[] {
                      brokerIds[index % 20],
                      brokerIds[20 + index / 20 % 20],
                      brokerIds[40 + index / 400]
                    }))
            .toList();
    var topic = new CreateTopicsRequest.Topic(NAME, -1, (short) -1, assignments, List.of());
    controller.call(new CreateTopicsRequest(List.of(topic), 0, false));
    deleteTopic();
    assertThat(recreateTopic(brokerIds)).isEqualTo(ErrorCode.REQUEST_TIMED_OUT);

    controller.runFor(100, 1, 2, 3, 4);

    assertThat(recreateTopic(brokerIds)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void deletesAsManyTopicsInOneRequestAsStock() {
    List<String> names = IntStream.range(0, 10_000).mapToObj(index -> "topic" + index).toList();
    controller.commitRecords(
        IntStream.range(0, names.size())
            .mapToObj(index -> new TopicRecord(names.get(index), new Uuid(7, index)))
            .toArray(TopicRecord[]::new));

    var deletion = controller.submit(buildDeletion(names), 5);
    controller.runFor(5_000, 1, 2, 3, 4);

    assertThat(deletion.resultNow().responses()).allMatch(topic -> topic.errorCode() == 0);
    assertThat(controller.getImage().topicCount()).isZero();
    assertThat(TopicTombstone.streamNames(controller.getImage())).isEmpty();
  }

  private static DeleteTopicsRequest buildDeletion(List<String> names) {
    return new DeleteTopicsRequestBuilder().setTopicNames(names).build();
  }

  private void stopFirstBroker(boolean isCleanShutdown) {
    if (isCleanShutdown) {
      while (!controller
          .call(controller.beginHeartbeat(1).setWantShutDown(true).build())
          .shouldShutDown()) {
        controller.runFor(100, 2, 3, 4);
      }
    } else {
      controller.core.handleImminentExit(1, controller.getBroker(1).epoch(), true);
      controller.killBrokers(1);
    }
  }

  private void deleteTopic() {
    assertThat(controller.getImage().getTopic(NAME)).isNotNull();
    controller.awaitResponse(controller.submit(buildDeletion(List.of(NAME)), 5));
  }

  private CompletableFuture<CreateTopicsResponse> submitCreation(int timeoutMs) {
    return controller.submit(
        new CreateTopicsRequest(
            ControllerFixture.buildCreation(NAME, 1, 1).topics(), timeoutMs, false));
  }

  private ErrorCode recreateTopic(int... liveBrokerIds) {
    var creation = submitCreation(30_000);
    controller.runFor(FENCING_DELAY_MS, liveBrokerIds);
    return getError(creation);
  }

  private static ErrorCode getError(CompletableFuture<CreateTopicsResponse> creation) {
    return ErrorCode.forCode(creation.resultNow().topics().getFirst().errorCode());
  }
}
