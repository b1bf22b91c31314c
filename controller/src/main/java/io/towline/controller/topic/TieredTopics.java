package io.towline.controller.topic;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.TopicConfigs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import java.util.Map;

/**
 * Keeps tiered storage out of a cluster with Towline brokers, which can neither copy nor read
 * remote segments.
 */
public final class TieredTopics {
  private TieredTopics() {}

  /**
   * Throws if the change of a topic's overrides from {@code previous} to {@code next} enables it
   * there.
   */
  public static void validateChange(
      MetadataView image, Map<String, String> previous, Map<String, String> next) {
    if (!TopicConfigs.isTiered(next) || TopicConfigs.isTiered(previous)) {
      return;
    }
    for (Broker broker : image.getBrokers()) {
      if (IncarnationIds.isFromTowline(broker.incarnationId())) {
        throw new ApiException(
            ErrorCode.INVALID_CONFIG,
            "remote.storage.enable=true needs stock brokers only, but a Towline broker is registered (node.id=%d)."
                .formatted(broker.id()));
      }
    }
  }
}
