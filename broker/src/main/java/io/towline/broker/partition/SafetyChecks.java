package io.towline.broker.partition;

import io.towline.coordinator.shard.RemoteClocks;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What the replicas learn from other nodes before an action that cannot be undone.
 *
 * @param remoteClocks the clocks by which state must also have expired
 * @param metadataCheck whether the replicas have applied all metadata that was committed at the
 *     call
 */
public record SafetyChecks(
    RemoteClocks remoteClocks, Supplier<CompletableFuture<Boolean>> metadataCheck) {}
