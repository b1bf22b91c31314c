package io.towline.server.client;

import io.towline.node.admin.StatusValues;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads a node's {@link StatusValues}. */
public record StatusValueReader(ToolClient client) {
  /**
   * Returns a future that never fails. Its value is empty for a stock node, which answers without
   * the value, or before {@code metadata.version} 3.7 not at all.
   */
  public CompletableFuture<String> readValue(InetSocketAddress address, int nodeId, String key) {
    return client
        .sendAsync(address, StatusValues.buildRequest(nodeId, key))
        .thenApply(StatusValues::readValue)
        .exceptionally(_ -> Optional.empty())
        .thenApply(value -> value.orElse(""));
  }
}
