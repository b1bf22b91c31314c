package io.towline.bench.fleet;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** Polls a broker with DescribeConfigs from a thread of this process. */
final class DirectPoller implements Poller {
  private static final DescribeConfigsRequest REQUEST =
      new DescribeConfigsRequest(
          ProbeConfigs.TOPICS.stream()
              .map(topic ->
                  new DescribeConfigsRequest.Resource(
                      ConfigResource.Type.TOPIC.id(), topic, ProbeConfigs.KEYS))
              .toList(),
          false,
          false);

  private final WireConnection connection;
  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();
  private final long[] values = new long[ProbeConfigs.SENDER_COUNT];
  private volatile @Nullable Exception failure;

  DirectPoller(WireConnection connection, int intervalMs) {
    this.connection = connection;
    Thread.ofPlatform().daemon().start(() -> pollUntilClosed(intervalMs));
  }

  @Override
  public List<Observation> readObservations() throws IOException {
    if (failure != null) {
      throw new IOException("A DescribeConfigs poll failed", failure);
    }
    return List.copyOf(observations);
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private void pollUntilClosed(int intervalMs) {
    try {
      while (true) {
        long sentMs = System.currentTimeMillis();
        pollBroker();
        Threads.sleepUntil(sentMs + intervalMs);
      }
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
  }

  private void pollBroker() throws IOException {
    var results = connection.send(REQUEST, 4).results();
    long nowMicros = ClockOffset.getEpochMicros();
    for (var result : results) {
      // A broker that does not know the topic yet lists no config.
      var topicValues = new long[ProbeConfigs.KEYS.size()];
      for (var config : result.configs()) {
        topicValues[ProbeConfigs.KEYS.indexOf(config.name())] =
            Long.parseLong(requireNonNull(config.value()));
      }
      for (int keyIndex = 0; keyIndex < topicValues.length; keyIndex++) {
        int senderIndex = ProbeConfigs.getSenderIndex(result.resourceName(), keyIndex);
        if (topicValues[keyIndex] != values[senderIndex]) {
          values[senderIndex] = topicValues[keyIndex];
          observations.add(new Observation(senderIndex, values[senderIndex], nowMicros));
        }
      }
    }
  }
}
