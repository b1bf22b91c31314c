package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.broker.admin.LargeResponseQueue;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.peer.LeaderCalls;
import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.config.Setting;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.TopicConfigs;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.data.ProduceResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest.ConfigEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends batches to dead-letter topics (KIP-1191), with the broker's own permissions. */
final class DeadLetterWriter {
  private static final int TIMEOUT_MS = 10_000;

  /** The batches for all brokers together take this part of their pool. */
  private static final int POOL_SHARE_DIVISOR = 8;

  private record Append(Topic topic, int index, ByteBuffer batch) {}

  private final ShareContext context;
  private final Consumer<CreateTopicsRequest.Topic> topicCreator;
  private final PeerClient<Append, ProduceResponse> client;
  private final LeaderCalls calls;

  /** By the id of the receiving broker, so that a stalled one delays only its own batches. */
  private final Map<Integer, LargeResponseQueue> batchQueues = new HashMap<>();

  DeadLetterWriter(
      ShareContext context, Peers peers, Consumer<CreateTopicsRequest.Topic> topicCreator) {
    this.context = context;
    this.topicCreator = topicCreator;
    calls = new LeaderCalls(context.scheduler, context::getImage, 2 * TIMEOUT_MS);
    // A request has one batch, since each is a key of its own.
    client =
        new PeerClient<>(
            peers,
            context::getImage,
            appends -> createRequest(appends.getFirst()),
            _ -> new Object(),
            VersionRange.ALL,
            2 * TIMEOUT_MS);
  }

  /**
   * Returns the topic {@code name}, or null while it is being created.
   *
   * @throws ApiException if the configs do not allow dead letters there
   */
  @Nullable Topic findTopic(String name) {
    MetadataImage image = context.getImage();
    String prefix = context.configs.getNodeText(image, ShareSettings.DEAD_LETTER_TOPIC_PREFIX);
    ApiException.requireValidConfig(
        TopicNames.isValid(name) && name.startsWith(prefix) && !name.startsWith("__"),
        "the name is invalid or lacks the prefix '%s'".formatted(prefix));
    Topic topic = image.getTopic(name);
    if (topic != null) {
      ApiException.requireValidConfig(
          context.configs.getTopicValue(image, name, TopicConfigs.ACCEPTS_DEAD_LETTERS),
          "the topic lacks %s=true".formatted(TopicConfigs.ACCEPTS_DEAD_LETTERS.name()));
      return topic;
    }
    ApiException.requireValidConfig(
        Setting.parseBoolean(
            context.configs.getNodeText(image, ShareSettings.CREATES_DEAD_LETTER_TOPICS)),
        "the topic does not exist");
    topicCreator.accept(
        new CreateTopicsRequest.Topic(
            name,
            -1,
            (short) -1,
            List.of(),
            List.of(
                new ConfigEntry(TopicConfigs.ACCEPTS_DEAD_LETTERS.name(), "true"),
                new ConfigEntry("message.timestamp.type", "CreateTime"))));
    return null;
  }

  /** Takes every image, on any thread. */
  void handleMetadata(MetadataImage image) {
    calls.handleMetadata(image);
  }

  int getMaxBatchBytes(Topic topic) {
    return context.configs.getTopicValue(
        context.getImage(), topic.name(), TopicConfigs.MAX_MESSAGE_BYTES);
  }

  /**
   * Calls {@code task} on the scheduler once {@code sizeBytes} are reserved. Its argument releases
   * them, on any thread.
   */
  void reserveBatch(Topic topic, int sourceIndex, long sizeBytes, Consumer<Runnable> task) {
    int leaderId = topic.requirePartition(getPartitionIndex(topic, sourceIndex)).leader();
    int brokerCount = Math.max(1, context.getImage().cluster().brokers().size());
    batchQueues
        .computeIfAbsent(leaderId, _ -> new LargeResponseQueue())
        .submit(
            sizeBytes,
            context.pool.getLimitBytes() / POOL_SHARE_DIVISOR / brokerCount,
            admissionEnd ->
                context.scheduler.execute(() -> {
                  context.pool.forceReserve(sizeBytes);
                  task.accept(() -> {
                    context.pool.release(sizeBytes);
                    admissionEnd.run();
                  });
                }));
  }

  /** Calls back on any thread. */
  void appendBatch(Topic topic, int sourceIndex, ByteBuffer batch, Consumer<ErrorCode> callback) {
    int index = getPartitionIndex(topic, sourceIndex);
    int leaderId = topic.requirePartition(index).leader();
    if (leaderId < 0) {
      callback.accept(ErrorCode.LEADER_NOT_AVAILABLE);
      return;
    }
    Futures.handleResult(
        calls.sendCall(
            client,
            new PartitionId(topic.id(), index),
            leaderId,
            index,
            new Append(topic, index, batch)),
        (response, _) ->
            callback.accept(
                requireNonNull(response).stream()
                    .flatMap(answered -> answered.responses().stream())
                    .flatMap(result -> result.partitionResponses().stream())
                    .map(result -> ErrorCode.forCode(result.errorCode()))
                    .findFirst()
                    .orElse(ErrorCode.REQUEST_TIMED_OUT)));
  }

  private static int getPartitionIndex(Topic topic, int sourceIndex) {
    return sourceIndex % topic.partitionCount();
  }

  private static ProduceRequest createRequest(Append append) {
    var partition = new ProduceRequest.Partition(append.index, new Records.Memory(append.batch));
    return new ProduceRequest(
        null,
        (short) -1,
        TIMEOUT_MS,
        List.of(
            new ProduceRequest.Topic(append.topic.name(), append.topic.id(), List.of(partition))));
  }
}
