package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.Principal;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientQuotasTest {
  private static final Authorizer DENY_ALL = (_, _, _, _, _) -> false;

  @Test
  void exemptsAReplicaIdOnlyForACallerWithClusterAction() {
    var request = new OffsetForLeaderEpochRequest(1, List.of());
    assertThat(ClientQuotas.isReplication(request, createCaller(Authorizer.DISABLED))).isTrue();
    assertThat(ClientQuotas.isReplication(request, createCaller(DENY_ALL))).isFalse();
  }

  @Test
  void exemptsNoConsumerRequest() {
    var request = new OffsetForLeaderEpochRequest(-1, List.of());
    assertThat(ClientQuotas.isReplication(request, createCaller(Authorizer.DISABLED))).isFalse();
  }

  private static Caller createCaller(Authorizer authorizer) {
    return new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), authorizer);
  }
}
