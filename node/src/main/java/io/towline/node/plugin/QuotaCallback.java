package io.towline.node.plugin;

import io.towline.metadata.ClientQuota;
import io.towline.network.Caller;
import io.towline.node.follower.MetadataListener;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** An operator's replacement for the lookup of client quotas. Thread-safe; never blocks. */
public interface QuotaCallback extends MetadataListener {
  /**
   * Returns the client's quotas by their keys in the metadata, such as {@code producer_byte_rate}.
   * It omits unlimited ones.
   */
  CompletableFuture<Map<String, ClientQuota>> findQuotas(
      Caller caller, String clientId, List<String> keys);
}
