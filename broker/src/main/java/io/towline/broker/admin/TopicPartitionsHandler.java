package io.towline.broker.admin;

import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.DescribeTopicPartitionsResponse;
import io.towline.protocol.message.client.PartitionCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers DescribeTopicPartitions, one page at a time in order of topic name. */
final class TopicPartitionsHandler {
  private final int maxPagePartitions;
  private final Supplier<MetadataImage> images;

  TopicPartitionsHandler(Config config, Supplier<MetadataImage> images) {
    this.images = images;
    maxPagePartitions = config.get(AdminSettings.MAX_PAGE_PARTITIONS);
  }

  void handle(Exchange<DescribeTopicPartitionsRequest, DescribeTopicPartitionsResponse> exchange) {
    int topicCount = exchange.request().topics().size();
    // An empty list selects all topics.
    if (topicCount > 0
        && topicCount <= MetadataHandler.MAX_INLINE_ENTRY_COUNT
        && Math.min(maxPagePartitions, exchange.request().responsePartitionLimit())
            <= MetadataHandler.MAX_INLINE_ENTRY_COUNT) {
      exchange.sendResponse(describe(exchange));
    } else {
      exchange.continueOnBulkLoop(() -> exchange.sendResponse(describe(exchange)));
    }
  }

  private DescribeTopicPartitionsResponse describe(
      Exchange<DescribeTopicPartitionsRequest, ?> exchange) {
    DescribeTopicPartitionsRequest request = exchange.request();
    List<String> requestedNames =
        request.topics().stream().map(DescribeTopicPartitionsRequest.Topic::name).toList();
    PartitionCursor cursor = request.cursor();
    if (cursor != null
        && (cursor.partitionIndex() < 0
            || (!requestedNames.isEmpty() && !requestedNames.contains(cursor.topicName())))) {
      return new DescribeTopicPartitionsResponse(
          0,
          requestedNames.stream()
              .map(name -> createError(ErrorCode.INVALID_REQUEST, name))
              .toList(),
          null);
    }
    PartitionCursor start = cursor == null ? new PartitionCursor("", 0) : cursor;
    var view = new ClusterView(images.get(), exchange.listenerName());
    Caller caller = exchange.caller();
    var allowedNames = new ArrayList<String>();
    var deniedNames = new ArrayList<String>();
    if (requestedNames.isEmpty()) {
      for (Topic topic : view.getImage().getTopics()) {
        if (topic.name().compareTo(start.topicName()) >= 0
            && caller.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())) {
          allowedNames.add(topic.name());
        }
      }
    }
    for (String name : new LinkedHashSet<>(requestedNames)) {
      if (name.compareTo(start.topicName()) >= 0) {
        (caller.authorize(AclOperation.DESCRIBE, ResourceType.TOPIC, name)
                ? allowedNames
                : deniedNames)
            .add(name);
      }
    }
    // Clients repeat their names for every page. Those are usually in order, which sorts in one
    // pass.
    Collections.sort(allowedNames);
    Collections.sort(deniedNames);
    var topics = new ArrayList<DescribeTopicPartitionsResponse.Topic>();
    PartitionCursor next =
        fillPage(
            topics,
            view,
            caller,
            allowedNames,
            start,
            Math.clamp(request.responsePartitionLimit(), 1, maxPagePartitions));
    deniedNames.forEach(
        name -> topics.add(createError(ErrorCode.TOPIC_AUTHORIZATION_FAILED, name)));
    return new DescribeTopicPartitionsResponse(0, topics, next);
  }

  /** Adds up to {@code limit} partitions to {@code page}, and returns where the next one starts. */
  private static @Nullable PartitionCursor fillPage(
      List<DescribeTopicPartitionsResponse.Topic> page,
      ClusterView view,
      Caller caller,
      List<String> names,
      PartitionCursor start,
      int limit) {
    int remaining = limit;
    for (String name : names) {
      if (remaining == 0) {
        return new PartitionCursor(name, 0);
      }
      Topic topic = view.getImage().getTopic(name);
      int operations = caller.getAuthorizedOperations(ResourceType.TOPIC, name);
      if (topic == null) {
        page.add(
            new DescribeTopicPartitionsResponse.Topic(
                ClusterView.getMissingTopicError(name).code(),
                name,
                Uuid.ZERO,
                TopicNames.isInternal(name),
                List.of(),
                operations));
        continue;
      }
      int first =
          name.equals(start.topicName())
              ? Math.min(start.partitionIndex(), topic.partitionCount())
              : 0;
      int end = first + Math.min(remaining, topic.partitionCount() - first);
      var partitions =
          IntStream.range(first, end)
              .mapToObj(index -> describePartition(view, index, topic.requirePartition(index)))
              .toList();
      page.add(
          new DescribeTopicPartitionsResponse.Topic(
              ErrorCode.NONE.code(),
              name,
              topic.id(),
              TopicNames.isInternal(name),
              partitions,
              operations));
      if (end < topic.partitionCount()) {
        return new PartitionCursor(name, end);
      }
      remaining -= partitions.size();
    }
    return null;
  }

  private static DescribeTopicPartitionsResponse.Partition describePartition(
      ClusterView view, int index, Partition partition) {
    return new DescribeTopicPartitionsResponse.Partition(
        ErrorCode.NONE.code(),
        index,
        view.getLeaderId(partition),
        partition.leaderEpoch(),
        partition.replicas(),
        partition.isr(),
        partition.elr(),
        partition.getDistinctLastKnownElr(),
        view.getOfflineReplicas(partition));
  }

  private static DescribeTopicPartitionsResponse.Topic createError(ErrorCode error, String name) {
    return new DescribeTopicPartitionsResponse.Topic(
        error.code(), name, Uuid.ZERO, false, List.of(), ClusterView.OPERATIONS_OMITTED);
  }
}
