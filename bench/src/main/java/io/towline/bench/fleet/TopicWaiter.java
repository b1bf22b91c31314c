package io.towline.bench.fleet;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Waits for a topic while brokers fail. A stock admin client can assign every call to one
 * unresponsive connection, so a client that does not answer within {@code callTimeout} is replaced.
 */
record TopicWaiter(Supplier<Admin> adminFactory, Duration callTimeout, Duration pollInterval) {
  void waitForTopic(String topic) throws ExecutionException, InterruptedException {
    while (!pollWithNewClient(topic)) {
      Thread.sleep(pollInterval);
    }
  }

  /** Returns true once {@code topic} exists, or false after a timeout or a retriable failure. */
  private boolean pollWithNewClient(String topic) throws ExecutionException, InterruptedException {
    Admin admin = adminFactory.get();
    try {
      while (!hasTopic(admin, topic)) {
        Thread.sleep(pollInterval);
      }
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RetriableException) {
        return false;
      }
      throw e;
    } finally {
      // close() without a timeout would wait for the pending call.
      admin.close(Duration.ZERO);
    }
  }

  private boolean hasTopic(Admin admin, String topic)
      throws ExecutionException, InterruptedException, TimeoutException {
    var descriptions = admin.describeTopics(List.of(topic)).allTopicNames();
    try {
      descriptions.get(callTimeout.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return false;
      }
      throw e;
    }
  }
}
