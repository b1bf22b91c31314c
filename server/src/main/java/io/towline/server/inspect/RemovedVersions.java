package io.towline.server.inspect;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import java.util.ArrayList;
import java.util.Set;
import java.util.function.Consumer;

/** The request versions that clients lose when a broker leaves Kafka 3.9. */
final class RemovedVersions {
  private static final Set<ApiKey> BROKER_APIS =
      Set.of(ApiKey.ALTER_PARTITION, ApiKey.WRITE_TXN_MARKERS);

  private RemovedVersions() {}

  /** Reports nothing unless the node of {@code config} is registered as a 3.9 broker. */
  static void reportVersions(Config config, MetadataImage image, Consumer<String> warnings) {
    Broker broker = image.getBroker(config.get(NodeSettings.NODE_ID));
    if (broker == null || !TimestampChecks.isKafka3(broker)) {
      return;
    }
    var ranges = new ArrayList<String>();
    for (ApiKey key : ApiKey.values()) {
      Api<?, ?> api = Api.findById(key.id());
      // Kafka 3.9 serves no share groups.
      if (api != null
          && !key.name().startsWith("SHARE_")
          && api.minVersion() > 0
          && !BROKER_APIS.contains(key)) {
        // OffsetCommit 1 is served, although it is not advertised.
        int lastVersion = key == ApiKey.OFFSET_COMMIT ? 0 : api.minVersion() - 1;
        ranges.add(key + (lastVersion == 0 ? " 0" : " 0-" + lastVersion));
      }
    }
    warnings.accept(
        "like Kafka 4.0, Towline does not serve the request versions %s; check that stock's metric DeprecatedRequestsPerSec counts none"
            .formatted(String.join(", ", ranges)));
  }
}
