package io.towline.controller.topic;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.TopicConfigs;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.PeerVersion;
import java.util.Map;

/**
 * Keeps tiered storage out of a cluster with a Towline broker that can neither copy nor read remote
 * segments.
 */
public final class TieredTopics {
  private TieredTopics() {}

  /**
   * Throws if the change of a topic's overrides from {@code previous} to {@code next} enables it
   * there.
   *
   * @param isSupported whether the brokers of this release are expected to serve tiered topics
   */
  public static void validateChange(
      MetadataView image,
      Map<String, String> previous,
      Map<String, String> next,
      boolean isSupported) {
    if (!TopicConfigs.isTiered(next) || TopicConfigs.isTiered(previous)) {
      return;
    }
    for (Broker broker : image.getBrokers()) {
      if (!IncarnationIds.isFromTowline(broker.incarnationId())) {
        continue;
      }
      if (isSupported
          && !PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4)) {
        throw new ApiException(
            ErrorCode.INVALID_CONFIG,
            "remote.storage.enable=true needs Towline 0.4 or later, but broker %d runs an earlier release."
                .formatted(broker.id()));
      }
      if (!isSupported) {
        throw new ApiException(
            ErrorCode.INVALID_CONFIG,
            "remote.storage.enable=true needs stock brokers only, but a Towline broker is registered (node.id=%d)."
                .formatted(broker.id()));
      }
    }
  }
}
