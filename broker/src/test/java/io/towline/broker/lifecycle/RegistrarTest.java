package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.config.Config;
import io.towline.node.ActiveControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RegistrarTest {
  private final ScriptedLink link = new ScriptedLink();
  private final Registrar registrar =
      new Registrar(
          new Config("test", Map.of("node.id", "1")),
          "local-cluster",
          List.of(),
          link,
          new ActiveControllerChannel(link, "1"));
  private final CompletableFuture<Long> registration =
      registrar.register(new Uuid(7, 7), List.of(), 5);

  @Test
  void retriesWithOneIncarnationWhileThePreviousLeaseLasts() {
    BrokerRegistrationRequest refused = answerRegistration(ErrorCode.DUPLICATE_BROKER_REGISTRATION);
    assertThat(answerRegistration(ErrorCode.NONE)).isEqualTo(refused);
    assertThat(refused.previousBrokerEpoch()).isEqualTo(5);
    assertThat(registration.resultNow()).isEqualTo(9);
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
