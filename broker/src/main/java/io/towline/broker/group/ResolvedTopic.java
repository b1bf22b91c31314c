package io.towline.broker.group;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.network.Exchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import org.jspecify.annotations.Nullable;

/** A topic in an offset request: its metadata if it exists, and why the request may not use it. */
record ResolvedTopic(String name, @Nullable Topic topic, ErrorCode error) {
  private static final int TOPIC_ID_VERSION = 10;
  private static final int TRANSACTIONAL_TOPIC_ID_VERSION = 6;

  static ResolvedTopic resolveTopic(
      MetadataImage image,
      Exchange<?, ?> exchange,
      AclOperation operation,
      String name,
      Uuid topicId) {
    boolean usesIds = usesIds(exchange);
    Topic topic = usesIds ? image.getTopic(topicId) : image.getTopic(name);
    if (usesIds && topic == null) {
      return new ResolvedTopic(name, null, ErrorCode.UNKNOWN_TOPIC_ID);
    }
    String resolvedName = topic == null ? name : topic.name();
    boolean isAllowed = exchange.caller().authorize(operation, ResourceType.TOPIC, resolvedName);
    return new ResolvedTopic(
        resolvedName, topic, isAllowed ? ErrorCode.NONE : ErrorCode.TOPIC_AUTHORIZATION_FAILED);
  }

  static boolean usesIds(Exchange<?, ?> exchange) {
    return exchange.version()
        >= (exchange.api() == ApiKey.TXN_OFFSET_COMMIT
            ? TRANSACTIONAL_TOPIC_ID_VERSION
            : TOPIC_ID_VERSION);
  }

  ErrorCode checkPartition(int index) {
    return error == ErrorCode.NONE
            && (topic == null || index < 0 || index >= topic.partitionCount())
        ? ErrorCode.UNKNOWN_TOPIC_OR_PARTITION
        : error;
  }
}
