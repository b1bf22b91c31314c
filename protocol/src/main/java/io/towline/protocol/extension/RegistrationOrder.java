package io.towline.protocol.extension;

import io.towline.protocol.message.cluster.BrokerRegistrationRequest;

/**
 * Keeps a delayed registration of an ended broker process from replacing its successor's. A request
 * must show that its sender knows the registration that it replaces, which an earlier process
 * cannot.
 *
 * <p>{@code previousBrokerEpoch} shows this after a clean restart. Otherwise a Towline controller
 * answers STALE_BROKER_EPOCH, and the broker retries with the epoch from its metadata, encoded as a
 * negative value. Every controller treats a negative value as an unclean restart.
 */
public final class RegistrationOrder {
  private RegistrationOrder() {}

  /** Returns the {@code previousBrokerEpoch} that names {@code epoch} but claims no records. */
  public static long encodeObservedEpoch(long epoch) {
    return -2 - epoch;
  }

  /** Returns whether {@code request} may be older than the registration with {@code epoch}. */
  public static boolean isPossiblyStale(BrokerRegistrationRequest request, long epoch) {
    long value = request.previousBrokerEpoch();
    // The encoding is its own inverse. Brokers without leases do not use it.
    long knownEpoch = value >= 0 ? value : encodeObservedEpoch(value);
    return knownEpoch < epoch && IncarnationIds.supportsLeases(request.incarnationId());
  }
}
