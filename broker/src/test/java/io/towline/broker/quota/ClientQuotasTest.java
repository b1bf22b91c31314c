package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.Principal;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientQuotasTest {
  private static final Authorizer DENY_ALL = (_, _, _, _, _) -> false;

  @Test
  void exemptsAReplicaIdOnlyForACallerWithClusterAction() {
    var request = new OffsetForLeaderEpochRequest(1, List.of());
    assertThat(ClientQuotas.isFromBroker(request, createCaller(Authorizer.DISABLED))).isTrue();
    assertThat(ClientQuotas.isFromBroker(request, createCaller(DENY_ALL))).isFalse();
  }

  @Test
  void exemptsNoConsumerRequest() {
    var request = new OffsetForLeaderEpochRequest(-1, List.of());
    assertThat(ClientQuotas.isFromBroker(request, createCaller(Authorizer.DISABLED))).isFalse();
  }

  @Test
  void exemptsOnlyTheTransactionRequestsOfBrokers() {
    Caller caller = createCaller(Authorizer.DISABLED);
    var addition = new AddPartitionsToTxnRequestBuilder();
    assertThat(ClientQuotas.isFromBroker(addition.build(), caller)).isFalse();
    addition.setTransactions(List.of(new AddPartitionsToTxnRequestBuilder.Transaction().build()));
    assertThat(ClientQuotas.isFromBroker(addition.build(), caller)).isTrue();
    assertThat(ClientQuotas.isFromBroker(new WriteTxnMarkersRequest(List.of()), caller)).isTrue();
  }

  private static Caller createCaller(Authorizer authorizer) {
    return new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), authorizer);
  }
}
