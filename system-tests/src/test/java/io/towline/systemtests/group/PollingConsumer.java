package io.towline.systemtests.group;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** A Java consumer that polls on a thread of its own until it is closed. */
final class PollingConsumer implements AutoCloseable {
  final List<String> values = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean isClosing;

  PollingConsumer(KafkaConsumer<String, String> subscribed) {
    completion =
        CompletableFuture.runAsync(
            () -> {
              try (subscribed) {
                while (!isClosing) {
                  subscribed
                      .poll(Duration.ofMillis(100))
                      .forEach(record -> values.add(record.value()));
                }
              }
            },
            Thread.ofPlatform().daemon()::start);
  }

  static PollingConsumer start(GroupFixture group, String... overrides) {
    KafkaConsumer<String, String> consumer = group.createConsumer(overrides);
    consumer.subscribe(List.of(group.name()));
    return new PollingConsumer(consumer);
  }

  /** Closes the consumer, and throws whatever ended its loop early. */
  @Override
  public void close() {
    isClosing = true;
    completion.join();
  }
}
