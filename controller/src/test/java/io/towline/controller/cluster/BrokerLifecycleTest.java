package io.towline.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.ControllerFixture;
import io.towline.metadata.Broker;
import io.towline.metadata.DirectoryIds;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponse;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequestBuilder;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.RegisterBrokerRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerLifecycleTest {
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  private ErrorCode register(BrokerRegistrationRequestBuilder request) {
    return ErrorCode.forCode(controller.call(request.build()).errorCode());
  }

  private List<Integer> getFencedIds() {
    return controller.getImage().getBrokers().stream()
        .filter(Broker::isFenced)
        .map(Broker::id)
        .toList();
  }

  private BrokerHeartbeatResponse requestShutdown(int brokerId) {
    return controller.call(controller.beginHeartbeat(brokerId).setWantShutDown(true).build());
  }

  @Test
  void refusesInvalidRegistrations() {
    Uuid directoryId = ControllerFixture.getDirectoryId(4, 0);
    assertThat(register(controller.beginRegistration(4).setClusterId("other")))
        .isEqualTo(ErrorCode.INCONSISTENT_CLUSTER_ID);
    assertThat(register(controller.beginRegistration(1)))
        .isEqualTo(ErrorCode.DUPLICATE_BROKER_REGISTRATION);
    assertThat(register(controller.beginRegistration(4).setIsMigratingZkBroker(true)))
        .isEqualTo(ErrorCode.BROKER_ID_NOT_REGISTERED);
    for (List<Uuid> directories :
        List.of(
            List.<Uuid>of(),
            List.of(DirectoryIds.LOST),
            List.of(directoryId, directoryId),
            controller.getBroker(1).logDirs())) {
      assertThat(register(controller.beginRegistration(4).setLogDirs(directories)))
          .isEqualTo(ErrorCode.INVALID_REGISTRATION);
    }
    assertThat(
            register(
                controller
                    .beginRegistration(4)
                    .setListeners(List.of(new RegisteredEndpoint("A", "a", 1, (short) 9)))))
        .isEqualTo(ErrorCode.INVALID_REGISTRATION);
    assertThat(register(controller.beginRegistration(4).setFeatures(List.of())))
        .isEqualTo(ErrorCode.INVALID_REGISTRATION);
    for (int maxLevel : new int[] {21, 33}) {
      // 21 is too old; with 33, the features that are not listed count as 0 to 0.
      var features = List.of(new SupportedFeature("metadata.version", (short) 7, (short) maxLevel));
      assertThat(register(controller.beginRegistration(4).setFeatures(features)))
          .isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
    }
    assertThat(controller.getImage().getBroker(4)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedRegistrationDoesNotReplaceALaterOne(boolean hasPreviousEpoch) {
    var random = new SplittableRandom(1);
    long firstEpoch = controller.getBroker(1).epoch();
    controller.killBrokers(1);
    BrokerRegistrationRequestBuilder delayed =
        controller
            .beginRegistration(1)
            .setIncarnationId(IncarnationIds.generateWithLeases(random))
            .setPreviousBrokerEpoch(hasPreviousEpoch ? firstEpoch : -1);
    long liveEpoch = controller.call(controller.beginRegistration(1).build()).brokerEpoch();

    assertThat(register(delayed)).isEqualTo(ErrorCode.STALE_BROKER_EPOCH);
    assertThat(controller.getBroker(1).epoch()).isEqualTo(liveEpoch);
    assertThat(
            register(
                delayed.setPreviousBrokerEpoch(RegistrationOrder.encodeObservedEpoch(liveEpoch))))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void registrationBetweenTheEndOfALeaseAndItsFencingKeepsTheIsrComplete() {
    controller.createTopic("a", 1, 2, 3);
    controller.startNewEpoch();
    // The leases end between two checks.
    controller.pause(50);
    IntStream.of(1, 2, 3).forEach(id -> controller.call(controller.beginHeartbeat(id).build()));
    controller.pause(50);
    controller.runUntilIdle();
    while (register(controller.beginRegistration(3)) != ErrorCode.NONE) {
      controller.pause(10);
    }
    controller.runFor(1_000);
    controller.startBrokers(2);
    controller.call(controller.beginHeartbeat(3).build());
    IntStream.of(2, 3).forEach(id -> controller.brokerLogs.setLog(id, 0, 1, 0));

    assertThat(controller.compareLogs("a")).isEqualTo(2);
  }

  // KAFKA-16757
  @Test
  void repeatedRegistrationKeepsItsEpochAndStaysUnfenced() {
    Broker broker = controller.getBroker(1);
    assertThat(
            controller
                .call(
                    controller
                        .beginRegistration(1)
                        .setIncarnationId(broker.incarnationId())
                        .build())
                .brokerEpoch())
        .isEqualTo(broker.epoch());
    assertThat(getFencedIds()).isEmpty();
  }

  @Test
  void newIncarnationIsRegisteredAfterItsCleanupAndStalesTheOldEpoch() {
    controller.createTopic("a", 1, 2, 3);
    BrokerHeartbeatRequest oldHeartbeat = controller.beginHeartbeat(1).build();
    controller.killBrokers(2, 1);
    controller.takeRecords();
    BrokerRegistrationRequest registration = controller.beginRegistration(1).build();
    assertThat(controller.call(registration).brokerEpoch())
        .isGreaterThan(oldHeartbeat.brokerEpoch());
    assertThat(controller.takeRecords())
        .hasExactlyElementsOfTypes(PartitionChangeRecord.class, RegisterBrokerRecord.class);
    assertThat(controller.call(oldHeartbeat).errorCode())
        .isEqualTo(ErrorCode.STALE_BROKER_EPOCH.code());
  }

  // KAFKA-13959
  @Test
  void unfencesAtTheOffsetOfTheRegistrationWhileTheLogGrows() {
    register(controller.beginRegistration(4));
    long offset = controller.getImage().endOffset() - 1;
    controller.createTopic("a", 1);
    assertThat(
            controller.call(
                controller.beginHeartbeat(4).setCurrentMetadataOffset(offset - 1).build()))
        .isEqualTo(new BrokerHeartbeatResponse(0, (short) 0, false, true, false));
    assertThat(controller.call(controller.beginHeartbeat(4).setWantFence(true).build()).isFenced())
        .isTrue();
    assertThat(
            controller.call(controller.beginHeartbeat(4).setCurrentMetadataOffset(offset).build()))
        .isEqualTo(new BrokerHeartbeatResponse(0, (short) 0, true, false, false));
  }

  @Test
  void fencesASilentBrokerWhenItsLeaseEndsAfterMovingItsPartitions() {
    controller.createTopic("a", 1, 2, 3);
    controller.runFor(9_000, 2, 3);
    assertThat(getFencedIds()).isEmpty();
    controller.takeRecords();
    controller.runFor(200, 2, 3);
    assertThat(getFencedIds()).containsExactly(1);
    assertThat(controller.takeRecords())
        .hasExactlyElementsOfTypes(
            PartitionChangeRecord.class, BrokerRegistrationChangeRecord.class);
    assertThat(controller.getPartition("a").leader()).isEqualTo(2);
  }

  @Test
  void leadershipSkipsBrokersThatExpireTogether() {
    controller.createTopic("a", 1, 2, 3);
    controller.runFor(9_200, 3);
    assertThat(controller.getPartition("a").leader()).isEqualTo(3);
    assertThat(controller.getPartition("a").leaderEpoch()).isOne();
  }

  // KAFKA-15019, KAFKA-17793
  @Test
  void fencesNobodyForTimeThatTheControllerLost() {
    controller.runFor(2_000);
    controller.pause(60_000);
    controller.runFor(2_000);
    assertThat(getFencedIds()).isEmpty();
    controller.runFor(6_000, 1, 2);
    assertThat(getFencedIds()).containsExactly(3);
  }

  @Test
  void fencesASilentBrokerBetweenLongSteps() {
    runLongSteps(12, 800, 2, 3);

    assertThat(getFencedIds()).containsExactly(1);
  }

  @Test
  void fencesNobodyWhoseHeartbeatIsReadLastAfterLongPauses() {
    runLongSteps(3, 10_000, 2, 3);

    assertThat(getFencedIds()).isEmpty();
  }

  private void runLongSteps(int stepCount, long durationMs, int... liveIds) {
    for (int step = 0; step < stepCount; step++) {
      controller.pause(durationMs);
      IntStream.of(liveIds).forEach(id -> controller.call(controller.beginHeartbeat(id).build()));
    }
  }

  @Test
  void tellsATowlineBrokerThatItsPreviousProcessAwaitsTheFence() {
    BrokerRegistrationRequestBuilder towline =
        controller
            .beginRegistration(1)
            .setPreviousBrokerEpoch(controller.getBroker(1).epoch())
            .setIncarnationId(IncarnationIds.generateWithLeases(new SplittableRandom(1)));
    assertThat(register(towline)).isEqualTo(ErrorCode.DUPLICATE_BROKER_REGISTRATION);

    controller.pause(10_000);
    assertThat(register(towline)).isEqualTo(ErrorCode.BROKER_NOT_AVAILABLE);
    controller.runFor(10_000, 2, 3);
    assertThat(register(towline)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void renewsALeaseWhenTheHeartbeatArrives() {
    controller.pause(8_000);
    BrokerHeartbeatRequest heartbeat = controller.beginHeartbeat(1).build();
    var queued = controller.submit(controller.beginRegistration(1).build());
    var _ = controller.submit(heartbeat);
    controller.pause(8_000);
    assertThat(controller.awaitResponse(queued).errorCode())
        .isEqualTo(ErrorCode.DUPLICATE_BROKER_REGISTRATION.code());
  }

  // KAFKA-14392, KAFKA-19294
  @Test
  void failoverGrantsAFullLease() {
    controller.runFor(8_000);
    controller.loseLeadership();
    controller.pause(5_000);
    controller.startNewEpoch();
    controller.runFor(9_000);
    assertThat(getFencedIds()).isEmpty();
    controller.runFor(200);
    assertThat(getFencedIds()).containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void wallClockJumpFencesNobody(long shiftMs) {
    controller.shiftWallClock(shiftMs);
    controller.runFor(3_000);
    assertThat(getFencedIds()).isEmpty();
  }

  // KAFKA-14292
  @Test
  void controlledShutdownWaitsForOneFixedOffsetAndThenReleasesTheLease() {
    controller.createTopic("a", 1, 2, 3);
    assertThat(requestShutdown(1).shouldShutDown()).isFalse();
    assertThat(controller.getPartition("a").isr()).containsExactly(2, 3);
    long offset = controller.getImage().endOffset() - 1;
    controller.createTopic("b", 2);
    controller.call(controller.beginHeartbeat(2).setCurrentMetadataOffset(offset).build());
    assertThat(requestShutdown(1).shouldShutDown()).isFalse();
    controller.call(controller.beginHeartbeat(3).setCurrentMetadataOffset(offset).build());
    assertThat(requestShutdown(1))
        .isEqualTo(new BrokerHeartbeatResponse(0, (short) 0, true, true, true));
    assertThat(register(controller.beginRegistration(1))).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void controlledShutdownSurvivesAFailover() {
    controller.createTopic("a", 1, 2, 3);
    requestShutdown(1);
    controller.startNewEpoch();
    assertThat(requestShutdown(1).shouldShutDown()).isFalse();
    controller.runFor(100, 2, 3);
    assertThat(requestShutdown(1).shouldShutDown()).isTrue();
  }

  @Test
  void controlledShutdownSurvivesARepeatedRegistration() {
    controller.createTopic("a", 1, 2, 3);
    requestShutdown(1);
    var incarnationId = controller.getBroker(1).incarnationId();
    assertThat(register(controller.beginRegistration(1).setIncarnationId(incarnationId)))
        .isEqualTo(ErrorCode.NONE);
    assertThat(requestShutdown(1).shouldShutDown()).isFalse();
    controller.runFor(100, 2, 3);
    assertThat(requestShutdown(1).shouldShutDown()).isTrue();
  }

  @Test
  void brokerThatLeadsNothingShutsDownImmediately() {
    controller.createTopic("a", 2, 1);
    assertThat(requestShutdown(1).shouldShutDown()).isTrue();
    assertThat(controller.getPartition("a").isr()).containsExactly(2);
  }

  @Test
  void exitOfAnOlderIncarnationFencesNobody() {
    controller.core.handleBrokerExit(1, controller.getBroker(1).epoch() - 1);
    controller.runUntilIdle();
    assertThat(getFencedIds()).isEmpty();
  }

  @Test
  void unregistersARunningBroker() {
    controller.createTopic("a", 1, 2);
    assertThat(controller.call(new UnregisterBrokerRequest(1)).errorCode()).isZero();
    assertThat(controller.getPartition("a").isr()).containsExactly(2);
    assertThat(controller.getPartition("a").elr()).isEmpty();
    assertThat(controller.call(new UnregisterBrokerRequest(1)).errorCode())
        .isEqualTo(ErrorCode.BROKER_ID_NOT_REGISTERED.code());
  }

  @Test
  void producerIdBlocksNeverOverlapAcrossFailover() {
    var request = new AllocateProducerIdsRequest(1, controller.getBroker(1).epoch());
    assertThat(controller.call(request))
        .isEqualTo(new AllocateProducerIdsResponse(0, (short) 0, 0, 1_000));
    controller.startNewEpoch();
    assertThat(controller.call(request).producerIdStart()).isEqualTo(1_000);
  }
}
