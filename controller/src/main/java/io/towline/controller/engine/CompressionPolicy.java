package io.towline.controller.engine;

import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.raft.QuorumSettings;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether the leader compresses large batches. */
final class CompressionPolicy {
  private final Optional<Boolean> configured;
  private final boolean isStrict;
  private @Nullable Cluster inspectedCluster;
  private boolean hasOnlyTowlineNodes;

  CompressionPolicy(Config config) {
    configured = config.find(EngineSettings.COMPRESSION);
    isStrict = config.get(QuorumSettings.STRICT_STOCK_REPLIES);
  }

  @SuppressWarnings("ReferenceEquality") // Images share the instance until a registration changes.
  boolean shouldCompress(Cluster cluster) {
    if (cluster != inspectedCluster) {
      inspectedCluster = cluster;
      hasOnlyTowlineNodes =
          PeerCapabilities.hasOnlyTowlineControllers(cluster)
              && cluster
                  .brokers()
                  .streamValues()
                  .map(Broker::incarnationId)
                  .allMatch(IncarnationIds::isFromTowline);
    }
    return configured.orElse(hasOnlyTowlineNodes && !isStrict);
  }
}
