package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.node.ActiveControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RegistrarTest {
  private final ScriptedLink link = new ScriptedLink();
  private final Registrar registrar =
      new Registrar(
          new Config("test", Map.of("node.id", "1")),
          "local-cluster",
          List.of(),
          RelayLevel.NONE,
          link,
          new ActiveControllerChannel(link, "1"));
  private MetadataImage image = MetadataImage.EMPTY;
  private final CompletableFuture<Long> registration =
      registrar.register(
          IncarnationIds.generateWithLeases(new SplittableRandom(1)), List.of(), 5, () -> image);

  @Test
  void retriesWithOneIncarnationWhileThePreviousLeaseLasts() {
    BrokerRegistrationRequest refused = answerRegistration(ErrorCode.DUPLICATE_BROKER_REGISTRATION);
    assertThat(answerRegistration(ErrorCode.NONE)).isEqualTo(refused);
    assertThat(refused.previousBrokerEpoch()).isEqualTo(5);
    assertThat(registration.resultNow()).isEqualTo(9);
  }

  @Test
  void namesALaterRegistrationWithoutClaimingItsRecords() {
    answerRegistration(ErrorCode.STALE_BROKER_EPOCH);
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", (short) 33));
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(1).setBrokerEpoch(8).build());
    image = builder.build();
    assertThat(answerRegistration(ErrorCode.STALE_BROKER_EPOCH).previousBrokerEpoch()).isEqualTo(5);

    BrokerRegistrationRequest retry = answerRegistration(ErrorCode.NONE);
    assertThat(retry.previousBrokerEpoch()).isNegative();
    assertThat(RegistrationOrder.isPossiblyStale(retry, 8)).isFalse();
    assertThat(RegistrationOrder.isPossiblyStale(retry, 9)).isTrue();
  }

  @Test
  void timesOutOnlyAfterThePreviousProcessIsFenced() {
    for (int elapsedMs = 0; elapsedMs < 70_000; elapsedMs += 100) {
      answerRegistration(ErrorCode.BROKER_NOT_AVAILABLE);
    }
    assertThat(registration).isNotDone();

    while (!registration.isDone()) {
      answerRegistration(ErrorCode.DUPLICATE_BROKER_REGISTRATION);
    }
    assertThat(link.getNowMs()).isGreaterThan(120_000);
    assertThat(registration.exceptionNow()).isInstanceOf(BrokerStartException.class);
  }

  @Test
  void failsImmediatelyOnAnotherCluster() {
    answerRegistration(ErrorCode.INCONSISTENT_CLUSTER_ID);
    assertThat(registration.exceptionNow())
        .isInstanceOf(BrokerStartException.class)
        .hasMessageContaining("cluster.id=local-cluster");
  }

  private BrokerRegistrationRequest answerRegistration(ErrorCode error) {
    return link.answerRequest(
        100, BrokerRegistrationRequest.class, new BrokerRegistrationResponse(0, error.code(), 9));
  }
}
