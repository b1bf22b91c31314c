package io.towline.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class TopicWaiterTest {
  private static final String TOPIC = "marker";

  private final ArrayDeque<KafkaFuture<TopicDescription>> responses = new ArrayDeque<>();
  private final List<String> calls = new ArrayList<>();
  private final TopicWaiter waiter =
      new TopicWaiter(this::createAdmin, Duration.ofMillis(10), Duration.ZERO);

  @Test
  void replacesTheClientOnlyAfterATimeout() throws Exception {
    responses.add(new KafkaFutureImpl<>());
    addFailure(new TimeoutException());
    addFailure(new UnknownTopicOrPartitionException());
    responses.add(KafkaFuture.completedFuture(new TopicDescription(TOPIC, false, List.of())));

    waiter.waitForTopic(TOPIC);

    assertThat(String.join(" ", calls))
        .isEqualTo("create describe close create describe close create describe describe close");
  }

  @Test
  void propagatesANonRetriableFailure() {
    addFailure(new TopicAuthorizationException(TOPIC));

    assertThatThrownBy(() -> waiter.waitForTopic(TOPIC))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    assertThat(calls).containsExactly("create", "describe", "close");
  }

  private void addFailure(Exception failure) {
    var response = new KafkaFutureImpl<TopicDescription>();
    response.completeExceptionally(failure);
    responses.add(response);
  }

  private Admin createAdmin() {
    calls.add("create");
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, arguments) -> {
              if (method.getName().equals("close")) {
                assertThat(arguments).containsExactly(Duration.ZERO);
                calls.add("close");
                return null;
              }
              calls.add("describe");
              return new DescribeTopicsResult(null, Map.of(TOPIC, responses.remove())) {};
            });
  }
}
