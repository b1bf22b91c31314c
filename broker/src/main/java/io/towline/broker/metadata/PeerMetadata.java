package io.towline.broker.metadata;

import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.network.VersionRange;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What other brokers know of the committed metadata. It is a lower bound of the read index while
 * the quorum does not answer. Thread-safe.
 */
public final class PeerMetadata {
  private static final int TIMEOUT_MS = 1_000;
  private static final int RANDOM_PEER_COUNT = 3;
  private static final int TOPIC_ID_VERSION = 10;
  private static final int NO_BROKER = -1;

  /** The latest image that a peer has reported. It loses its broker id after a failed request. */
  private record PeerImage(int brokerId, long endOffset) {}

  private final int localId;
  private final Supplier<MetadataImage> images;
  private final RandomGenerator random;
  private final PeerClient<ApiVersionsRequest, ApiVersionsResponse> offsetClient;
  private final PeerClient<MetadataRequest.Topic, MetadataResponse> topicClient;
  private final AtomicReference<PeerImage> latest =
      new AtomicReference<>(new PeerImage(NO_BROKER, -1));

  public PeerMetadata(
      int localId, Peers peers, Supplier<MetadataImage> images, RandomGenerator random) {
    this.localId = localId;
    this.images = images;
    this.random = random;
    offsetClient = new PeerClient<>(peers, images, List::getFirst, VersionRange.ALL, TIMEOUT_MS);
    topicClient =
        new PeerClient<>(
            peers,
            images,
            topics -> new MetadataRequest(topics.stream().distinct().toList(), false, false, false),
            VersionRange.atLeast(TOPIC_ID_VERSION),
            TIMEOUT_MS);
  }

  long getEndOffset() {
    return latest.get().endOffset();
  }

  /** Updates {@link #getEndOffset} in the background. */
  void queryOffsets() {
    for (int brokerId : selectPeers()) {
      var _ =
          offsetClient
              .sendEntry(brokerId, ApiVersionsRequest.DEFAULT)
              .thenAccept(response ->
                  // This field is the last offset of a broker's image, also on stock.
                  latest.accumulateAndGet(
                      new PeerImage(brokerId, response.finalizedFeaturesEpoch() + 1),
                      (previous, next) ->
                          next.endOffset() >= previous.endOffset() ? next : previous));
    }
  }

  /** Returns whether a peer with a later image has another id under the name of {@code topic}. */
  CompletableFuture<Boolean> queryIsReplaced(Topic topic) {
    PeerImage peer = latest.get();
    if (peer.brokerId() == NO_BROKER || peer.endOffset() <= images.get().endOffset()) {
      return CompletableFuture.completedFuture(false);
    }
    return topicClient
        .sendEntry(peer.brokerId(), new MetadataRequest.Topic(Uuid.ZERO, topic.name()))
        .thenApply(response ->
            response.topics().stream()
                .filter(entry -> topic.name().equals(entry.name()))
                .map(MetadataResponse.Topic::topicId)
                .anyMatch(id -> !id.equals(Uuid.ZERO) && !id.equals(topic.id())))
        .exceptionally(_ -> {
          latest.compareAndSet(peer, new PeerImage(NO_BROKER, peer.endOffset()));
          return false;
        });
  }

  /** A coordinator that can still write reaches its followers, but perhaps no other broker. */
  private int[] selectPeers() {
    MetadataImage image = images.get();
    var brokers = new ArrayList<>(image.getBrokers());
    brokers.removeIf(broker -> broker.isFenced() || broker.id() == localId);
    Collections.shuffle(brokers, random);
    IntStream followerIds =
        Stream.of(TopicNames.CONSUMER_OFFSETS, TopicNames.TRANSACTION_STATE)
            .flatMap(name -> Stream.ofNullable(image.getTopic(name)))
            .flatMap(topic -> topic.partitions().streamValues())
            .filter(partition -> partition.leader() == localId)
            .flatMapToInt(partition -> Arrays.stream(partition.isr()))
            .filter(id -> id != localId);
    return IntStream.concat(
            brokers.stream().limit(RANDOM_PEER_COUNT).mapToInt(Broker::id), followerIds)
        .distinct()
        .toArray();
  }
}
