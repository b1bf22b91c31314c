package io.towline.coordinator.shard;

import java.util.function.Predicate;

/**
 * Who sent a request.
 *
 * @param version the request's API version
 * @param mayDescribeTopic limits what the client's regular expression matches
 */
public record Client(
    String clientId, String host, short version, Predicate<String> mayDescribeTopic) {}
