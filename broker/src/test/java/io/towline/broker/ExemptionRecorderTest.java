package io.towline.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.DefaultAttributeMap;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.message.data.InitProducerIdRequestBuilder;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequestBuilder;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

// journal/bugs/network/N-420-denied-request-has-effects.md
class ExemptionRecorderTest {
  /** The requests of kafkajs, each with the resources that it needs. */
  static Stream<Arguments> listRequests() {
    return Stream.of(
        Arguments.of(new EndTxnRequest("writer", 0, (short) 0, true), List.of("writer")),
        Arguments.of(
            new InitProducerIdRequestBuilder().setTransactionalId("writer").build(),
            List.of("writer")),
        Arguments.of(
            new AddPartitionsToTxnRequestBuilder()
                .setV3AndBelowTransactionalId("writer")
                .setV3AndBelowTopics(
                    List.of(new AddPartitionsToTxnRequest.Topic("orders", new int[] {0})))
                .build(),
            List.of("writer", "orders")),
        Arguments.of(
            new AddOffsetsToTxnRequestBuilder()
                .setTransactionalId("writer")
                .setGroupId("readers")
                .build(),
            List.of("writer", "readers")),
        Arguments.of(
            new TxnOffsetCommitRequestBuilder()
                .setTransactionalId("writer")
                .setGroupId("readers")
                .setTopics(
                    List.of(new TxnOffsetCommitRequestBuilder.Topic().setName("orders").build()))
                .build(),
            List.of("writer", "readers", "orders")));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void exemptsTheBrokerOnlyForAnAuthorizedRequest(Request<?> request, List<String> names) {
    assertThat(needsExemption(request, (_, _, _, _, name) -> names.contains(name))).isTrue();
    assertThat(names)
        .noneMatch(
            deniedName -> needsExemption(request, (_, _, _, _, name) -> !name.equals(deniedName)));
  }

  private static boolean needsExemption(Request<?> request, Authorizer authorizer) {
    return ExemptionRecorder.needsExemption(
        createStub(
            Exchange.class,
            Map.of(
                "request",
                request,
                "api",
                Api.forRequest(request).key(),
                "version",
                (short) 1,
                "caller",
                new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), authorizer),
                "connection",
                createStub(Connection.class, Map.of("attributes", new DefaultAttributeMap())))));
  }

  private static <T> T createStub(Class<T> type, Map<String, Object> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                results.containsKey(method.getName())
                    ? results.get(method.getName())
                    : InvocationHandler.invokeDefault(proxy, method, arguments)));
  }
}
