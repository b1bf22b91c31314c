package io.towline.plugins.authorization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.resource.MemoryPool;
import io.towline.metadata.MetadataImage;
import io.towline.network.MemoryLimitException;
import io.towline.network.transport.memory.ConnectionMemory;
import io.towline.network.transport.memory.TrafficMemory;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.share.AcknowledgedTopic;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** N-361: a connection kept the topic names of its fetches, and nothing counted them. */
class SessionTopicsTest {
  private static final int NAME_LENGTH = 240;

  private final MemoryPool pool = new MemoryPool(4 << 20);
  private final ConnectionMemory connection =
      new ConnectionMemory(new TrafficMemory("limit", pool, () -> 0), _ -> {});
  private final SessionTopics topics = new SessionTopics();

  @Test
  void countsTheNamesUntilANewSessionAndTheIdsUntilTheConnectionCloses() {
    sendFetch(1_000);
    assertThat(pool.getUsedBytes()).isGreaterThan(1_000L * NAME_LENGTH);
    sendFetch(0);
    assertThat(pool.getUsedBytes()).isZero();

    ConnectionMemory.Reservation request = connection.openReservation(0, false);
    topics.addShareTopics(
        IntStream.range(0, 1_000)
            .mapToObj(index -> new AcknowledgedTopic(new Uuid(1, index), List.of()))
            .toList(),
        request);
    request.close(0);
    assertThat(pool.getUsedBytes()).isGreaterThan(50_000);
    connection.close();
    assertThat(pool.getUsedBytes()).isZero();
  }

  @Test
  void refusesNamesAboveTheLimit() {
    assertThatThrownBy(() -> sendFetch(10_000)).isInstanceOf(MemoryLimitException.class);
  }

  private void sendFetch(int topicCount) {
    List<FetchRequest.Topic> named =
        IntStream.range(0, topicCount)
            .mapToObj(index ->
                new FetchRequest.Topic("t".repeat(NAME_LENGTH) + index, Uuid.ZERO, List.of()))
            .toList();
    ConnectionMemory.Reservation request = connection.openReservation(0, false);
    topics.addFetchTopics(
        new FetchRequestBuilder().setTopics(named).build(), MetadataImage.EMPTY, request);
    request.close(0);
  }
}
