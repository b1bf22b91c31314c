package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.DefaultAttributeMap;
import io.towline.controller.ChangeOrder.Confirmation;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequestBuilder;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ChangeOrderTest {
  private static final long LOG_END_OFFSET = 100;
  private static final Request<?> QUOTA_CHANGE = new AlterClientQuotasRequest(List.of(), false);

  private final ChangeOrder order = new ChangeOrder(() -> LOG_END_OFFSET);

  static Stream<Arguments> listConflicts() {
    return Stream.of(
        Arguments.of(buildDeletion("a"), buildCreation("a")),
        Arguments.of(buildCreation("a"), buildDeletion("a")),
        Arguments.of(buildCreation("a"), buildDeletion(null)),
        Arguments.of(buildConfigChange("a"), buildConfigChange("a")),
        Arguments.of(buildConfigChange("a"), buildCreation("a")),
        Arguments.of(buildReassignment("a", 1), buildReassignment("a", 1)),
        Arguments.of(buildReassignment("a", 1), buildCreation("a")),
        Arguments.of(QUOTA_CHANGE, QUOTA_CHANGE));
  }

  @ParameterizedTest
  @MethodSource("listConflicts")
  void refusesAChangeFromBeforeTheArrivalOfAConflictingOne(Request<?> delayed, Request<?> later) {
    assertThat(admitChange(later, Long.MAX_VALUE)).isTrue();

    assertThat(admitChange(delayed, LOG_END_OFFSET)).isFalse();
    assertThat(admitChange(delayed, LOG_END_OFFSET + 1)).isTrue();
  }

  @Test
  void admitsTheIndependentChangesOfALaggingBroker() {
    for (int index = 0; index < 1_000; index++) {
      assertThat(admitChange(buildConfigChange("topic-" + index), 1)).isTrue();
      assertThat(admitChange(buildReassignment("topic-" + index / 10, index % 10), 1)).isTrue();
      assertThat(admitChange(buildCreation("new-" + index), 1)).isTrue();
    }
  }

  @Test
  void admitsOneTimelyConfirmationDespiteFurtherConflicts() {
    var confirmation = new Confirmation();
    Request<?> change = buildConfigChange("a");
    long timeoutMs = ChangeOrder.MIN_CONFIRMATION_TIMEOUT_MS;
    assertThat(admitChange(change, 1)).isTrue();

    assertThat(order.admitChange(change, 1, confirmation, 0)).isFalse();
    assertThat(order.admitChange(change, 1, confirmation, timeoutMs + 1)).isFalse();
    assertThat(order.admitChange(change, 1, confirmation, 3 * timeoutMs)).isTrue();
    assertThat(order.admitChange(change, 1, confirmation, 3 * timeoutMs)).isFalse();
  }

  @Test
  void appliesTheDecisionOnAFirstPartToAllPartsOfTheRequest() {
    var requestIndex = new AtomicLong();
    var attributes = new DefaultAttributeMap();
    Connection connection =
        createStub(
            Connection.class,
            Map.of("attributes", () -> attributes, "getRequestIndex", requestIndex::get));
    Exchange<?, ?> part =
        createStub(
            Exchange.class,
            Map.of(
                "request", () -> QUOTA_CHANGE,
                "connection", () -> connection,
                "isForwarded", () -> true,
                "peerClientId", () -> EpochFence.formatOrderedClientId(1, 1),
                "correlationId", () -> (int) LOG_END_OFFSET));
    assertThat(admitChange(QUOTA_CHANGE, Long.MAX_VALUE)).isTrue();

    assertThat(List.of(order.admitRequest(part), order.admitRequest(part))).containsOnly(false);
    requestIndex.incrementAndGet();
    // The deadline doubles after each refusal, so a slow machine needs only a further resend.
    while (!order.admitRequest(part)) {
      assertThat(requestIndex.incrementAndGet()).isLessThan(10);
    }
    assertThat(order.admitRequest(part)).isTrue();
  }

  // Expected to fail: journal/bugs/quorum/Q-480-abandoned-change.md
  @Test
  void refusesAResendThatALaterChangeHasPassedWithinTheConfirmationTimeout() {
    var confirmation = new Confirmation();
    assertThat(admitChange(buildConfigChange("a"), 1)).isTrue();
    assertThat(order.admitChange(buildConfigChange("a"), 1, confirmation, 0)).isFalse();
    assertThat(admitChange(buildConfigChange("a"), Long.MAX_VALUE)).isTrue();
    boolean isAdmitted = order.admitChange(buildConfigChange("a"), 1, confirmation, 1);

    assertThatThrownBy(() -> assertThat(isAdmitted).isFalse()).isInstanceOf(AssertionError.class);
  }

  @Test
  void refusesAChangeWhoseConflictWasEvicted() {
    for (int index = 0; index <= ChangeOrder.MAX_KEY_COUNT; index++) {
      assertThat(admitChange(buildReassignment("a", index), LOG_END_OFFSET + 1)).isTrue();
    }

    assertThat(admitChange(buildReassignment("a", 0), LOG_END_OFFSET)).isFalse();
  }

  private boolean admitChange(Request<?> change, long brokerOffset) {
    return order.admitChange(change, brokerOffset, new Confirmation(), 0);
  }

  private static <T> T createStub(Class<T> type, Map<String, Supplier<?>> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                results.containsKey(method.getName())
                    ? results.get(method.getName()).get()
                    : InvocationHandler.invokeDefault(proxy, method, arguments)));
  }

  private static Request<?> buildCreation(String name) {
    var topic = new CreateTopicsRequest.Topic(name, 1, (short) 1, List.of(), List.of());
    return new CreateTopicsRequest(List.of(topic), 0, false);
  }

  private static Request<?> buildDeletion(@Nullable String name) {
    return new DeleteTopicsRequest(
        List.of(new DeleteTopicsRequest.Topic(name, Uuid.ZERO)), List.of(), 0);
  }

  private static Request<?> buildConfigChange(String name) {
    return new IncrementalAlterConfigsRequest(
        List.of(new IncrementalAlterConfigsRequest.Resource((byte) 2, name, List.of())), false);
  }

  private static Request<?> buildReassignment(String name, int index) {
    var partition =
        new AlterPartitionReassignmentsRequestBuilder.Partition().setPartitionIndex(index).build();
    return new AlterPartitionReassignmentsRequestBuilder()
        .setTopics(List.of(new AlterPartitionReassignmentsRequest.Topic(name, List.of(partition))))
        .build();
  }
}
