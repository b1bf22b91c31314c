package io.towline.broker.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RegistrarTest {
  private final ScriptedChannel channel = new ScriptedChannel();
  private final Registrar registrar =
      new Registrar(
          new Config("test", Map.of("node.id", "1")), "local-cluster", List.of(), channel);
  private final FutureTask<Long> registration =
      new FutureTask<>(() -> registrar.register(new Uuid(7, 7), List.of(), 5));

  @Test
  void retriesWithOneIncarnationWhileThePreviousLeaseLasts() throws Exception {
    Thread.startVirtualThread(registration);
    BrokerRegistrationRequest refused = answerRegistration(ErrorCode.DUPLICATE_BROKER_REGISTRATION);
    assertThat(answerRegistration(ErrorCode.NONE)).isEqualTo(refused);
    assertThat(refused.previousBrokerEpoch()).isEqualTo(5);
    assertThat(registration.get()).isEqualTo(9);
  }

  @Test
  void failsImmediatelyOnAnotherCluster() throws Exception {
    Thread.startVirtualThread(registration);
    answerRegistration(ErrorCode.INCONSISTENT_CLUSTER_ID);
    assertThatThrownBy(registration::get)
        .hasCauseInstanceOf(BrokerStartException.class)
        .hasMessageContaining("cluster.id=local-cluster");
  }

  private BrokerRegistrationRequest answerRegistration(ErrorCode error)
      throws InterruptedException {
    return channel.answerNextRequest(
        BrokerRegistrationRequest.class, new BrokerRegistrationResponse(0, error.code(), 9));
  }
}
