package io.towline.broker.partition;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What the replicas learn from other nodes before an action that cannot be undone.
 *
 * @param controllerClockMs a lower bound of a second wall clock, by which state must also have
 *     expired
 * @param metadataCheck whether the replicas have applied all metadata that was committed at the
 *     call
 */
public record SafetyChecks(
    LongSupplier controllerClockMs, Supplier<CompletableFuture<Boolean>> metadataCheck) {}
