package io.towline.coordinator.shard;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Who sent a request.
 *
 * @param version the request's API version
 * @param topicFilter returns the topics that the client may describe, which limits what its regular
 *     expression matches
 * @param isFilterVolatile whether the results of {@code topicFilter} can change without a change of
 *     the metadata
 */
public record GroupClient(
    String clientId,
    String host,
    short version,
    Function<List<String>, CompletableFuture<List<String>>> topicFilter,
    boolean isFilterVolatile) {
  public GroupClient(
      String clientId,
      String host,
      short version,
      Function<List<String>, CompletableFuture<List<String>>> topicFilter) {
    this(clientId, host, version, topicFilter, /* isFilterVolatile= */ false);
  }
}
