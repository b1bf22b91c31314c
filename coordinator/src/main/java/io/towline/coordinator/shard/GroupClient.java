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
 */
public record GroupClient(
    String clientId,
    String host,
    short version,
    Function<List<String>, CompletableFuture<List<String>>> topicFilter) {}
