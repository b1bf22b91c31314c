package io.towline.broker.transaction;

import static java.util.Objects.requireNonNull;

import io.towline.broker.coordinator.MetadataLag;
import io.towline.broker.replication.Peers;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.VersionRange;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects, without the quorum, that another broker has applied a topic's re-creation that this
 * broker's image lacks. A later offset alone is no proof, and would stop groups in an ordinary
 * quorum outage. Thread-safe: only {@code executor} changes the state.
 */
final class TopicComparison {
  private static final int OFFSET_TIMEOUT_MS = 1_000;
  private static final int TOPICS_TIMEOUT_MS = 10_000;
  private static final int TOPIC_ID_VERSION = 10;
  private static final MetadataRequest ALL_TOPICS = new MetadataRequest(null, false, false, false);

  /** The local ids of the topics that a peer at {@code peerOffset} has under other ids. */
  private record ReplacedTopics(long peerOffset, Set<Uuid> topicIds) {}

  private final Supplier<MetadataImage> images;
  private final Executor executor;
  private final BatchingChannel<ApiVersionsRequest, ApiVersionsResponse> offsetChannel;
  private final BatchingChannel<MetadataRequest, MetadataResponse> topicChannel;

  /** By broker id, the end offsets that wait for the one comparison in progress. */
  private final Map<Integer, Long> deferredOffsets = new HashMap<>();

  /** The end offset of the peer whose topics are being read, or -1. */
  private volatile long pendingOffset = -1;

  /** From the peer with the highest end offset among those that had a re-created topic. */
  private volatile ReplacedTopics replacedTopics = new ReplacedTopics(-1, Set.of());

  // The end offsets of the two images that were last compared.
  private long comparedLocalOffset = -1;
  private long comparedPeerOffset = -1;

  TopicComparison(Peers peers, Supplier<MetadataImage> images, Executor executor) {
    this.images = images;
    this.executor = executor;
    offsetChannel =
        new BatchingChannel<>(peers, images, List::getFirst, VersionRange.ALL, OFFSET_TIMEOUT_MS);
    topicChannel =
        new BatchingChannel<>(
            peers,
            images,
            List::getFirst,
            VersionRange.atLeast(TOPIC_ID_VERSION),
            TOPICS_TIMEOUT_MS);
  }

  /** Returns the end offset of a peer that has, or may have, a re-created topic; otherwise -1. */
  long getReplacementOffset() {
    return Math.max(pendingOffset, replacedTopics.peerOffset());
  }

  /** Whether a peer whose image is ahead has another topic under the name of {@code topicId}. */
  boolean isReplaced(Uuid topicId) {
    ReplacedTopics replaced = replacedTopics;
    return replaced.topicIds().contains(topicId)
        && images.get().endOffset() < replaced.peerOffset();
  }

  /** {@code finalizedFeaturesEpoch} is the last offset of a broker's image, also on stock. */
  void compareWithBroker(int brokerId) {
    offsetChannel.sendCall(
        brokerId,
        new BatchingChannel.Call<>(
            brokerId,
            ApiVersionsRequest.DEFAULT,
            () -> false,
            response -> {
              if (response != null) {
                executor.execute(
                    () -> handleOffset(brokerId, response.finalizedFeaturesEpoch() + 1));
              }
            }));
  }

  private void handleOffset(int brokerId, long peerOffset) {
    long localOffset = images.get().endOffset();
    if (peerOffset <= localOffset + MetadataLag.SAFE_LAG_RECORD_COUNT
        || (localOffset == comparedLocalOffset && peerOffset <= comparedPeerOffset)) {
      return;
    }
    if (pendingOffset >= 0) {
      deferredOffsets.put(brokerId, peerOffset);
      return;
    }
    pendingOffset = peerOffset;
    topicChannel.sendCall(
        brokerId,
        new BatchingChannel.Call<>(
            brokerId,
            ALL_TOPICS,
            () -> false,
            response -> executor.execute(() -> handleTopics(response))));
  }

  private void handleTopics(@Nullable MetadataResponse response) {
    if (response != null) {
      MetadataImage image = images.get();
      comparedLocalOffset = image.endOffset();
      comparedPeerOffset = pendingOffset;
      Set<Uuid> topicIds =
          response.topics().stream()
              .filter(topic -> isReplacement(topic, image))
              .map(topic -> requireNonNull(image.getTopic(requireNonNull(topic.name()))).id())
              .collect(Collectors.toUnmodifiableSet());
      if (!topicIds.isEmpty() && pendingOffset >= replacedTopics.peerOffset()) {
        replacedTopics = new ReplacedTopics(pendingOffset, topicIds);
      }
    }
    pendingOffset = -1;
    Map<Integer, Long> deferred = new HashMap<>(deferredOffsets);
    deferredOffsets.clear();
    deferred.forEach(this::handleOffset);
  }

  private static boolean isReplacement(MetadataResponse.Topic peerTopic, MetadataImage image) {
    Topic topic = peerTopic.name() == null ? null : image.getTopic(peerTopic.name());
    return topic != null
        && !peerTopic.topicId().equals(Uuid.ZERO)
        && !peerTopic.topicId().equals(topic.id());
  }
}
