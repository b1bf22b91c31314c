package io.towline.controller;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.AttributeKey;
import io.towline.network.Connection;
import io.towline.network.Envelopes;
import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.extension.EpochFence;
import io.towline.raft.MonotonicClock;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * Keeps a change that its client has abandoned at a Towline broker from executing after a later
 * one. The broker reads its metadata offset, confirms that the client is connected, and sends that
 * offset. The client was therefore still waiting after the arrival of every change that arrived
 * while the log ended below it. If a conflicting change arrived later, the broker must confirm
 * again. For a client that connects directly, this controller confirms. Thread-safe. See
 * journal/decisions/controller/abandoned-changes.md.
 */
final class ChangeOrder {
  static final int MAX_KEY_COUNT = 100_000;
  static final long MIN_CONFIRMATION_TIMEOUT_MS = 500;

  private static final AttributeKey<Confirmation> CONFIRMATION =
      AttributeKey.valueOf(ChangeOrder.class, "confirmation");

  /** A connection's pending request for a confirmation. It has one change at a time. */
  static final class Confirmation {
    private long deadlineMs = Long.MIN_VALUE;
    private long timeoutMs = MIN_CONFIRMATION_TIMEOUT_MS;
    private long decidedRequestIndex = -1;
    private boolean isAdmitted;
  }

  private final LongSupplier logEndOffset;

  /** By a key of {@link ConflictKeys}, the log's end at its last change's arrival, oldest first. */
  @GuardedBy("this")
  private final LinkedHashMap<Long, Long> arrivalOffsets = new LinkedHashMap<>();

  /** An upper bound for the keys that {@code arrivalOffsets} lacks. */
  @GuardedBy("this")
  private long evictedOffset = -1;

  ChangeOrder(LongSupplier logEndOffset) {
    this.logEndOffset = logEndOffset;
  }

  /**
   * Returns false if it must first be confirmed that the client of {@code exchange} is connected.
   */
  boolean admitRequest(Exchange<?, ?> exchange) {
    Request<?> request = exchange.request();
    ApiKey api = Api.forRequest(request).key();
    if (!Envelopes.isForwardable(api)
        || api == ApiKey.ALLOCATE_PRODUCER_IDS
        || Envelopes.isReadOnly(request)) {
      return true;
    }
    Connection connection = exchange.connection();
    Confirmation confirmation = connection.getOrCreateAttribute(CONFIRMATION, Confirmation::new);
    if (!exchange.isForwarded()) {
      // The request has no offset, so it may be older than any recorded arrival.
      return admitChange(request, 0, confirmation, MonotonicClock.getMs());
    }
    // An authorizer plug-in can divide a request. The decision on its first part holds for all.
    boolean isLaterPart = connection.getRequestIndex() == confirmation.decidedRequestIndex;
    if (isLaterPart && !confirmation.isAdmitted) {
      return false;
    }
    long brokerOffset =
        hasBrokerOffset(exchange) && !isLaterPart
            ? EnvelopeSignals.readBrokerOffset(exchange.correlationId(), logEndOffset.getAsLong())
            : Long.MAX_VALUE;
    confirmation.decidedRequestIndex = connection.getRequestIndex();
    confirmation.isAdmitted =
        admitChange(request, brokerOffset, confirmation, MonotonicClock.getMs());
    return confirmation.isAdmitted;
  }

  /** Returns whether the broker has reset the connection, as it does when the client leaves. */
  static boolean isAbandoned(Exchange<?, ?> exchange) {
    return hasBrokerOffset(exchange) && !exchange.connection().isOpen();
  }

  /**
   * Records the arrival of {@code change}, unless it needs a confirmation. A timely confirmation is
   * always admitted, because a resource that many clients change has a conflict in every round
   * trip.
   */
  boolean admitChange(Request<?> change, long brokerOffset, Confirmation confirmation, long nowMs) {
    ConflictKeys keys = ConflictKeys.fromRequest(change);
    synchronized (this) {
      if (nowMs > confirmation.deadlineMs && hasConflict(keys, brokerOffset)) {
        confirmation.deadlineMs = nowMs + confirmation.timeoutMs;
        // A large request on a slow link eventually arrives in time.
        confirmation.timeoutMs *= 2;
        return false;
      }
      confirmation.deadlineMs = Long.MIN_VALUE;
      confirmation.timeoutMs = MIN_CONFIRMATION_TIMEOUT_MS;
      recordArrival(keys);
      return true;
    }
  }

  private static boolean hasBrokerOffset(Exchange<?, ?> exchange) {
    return exchange.isForwarded() && EpochFence.isOrdered(exchange.peerClientId());
  }

  @GuardedBy("this")
  private boolean hasConflict(ConflictKeys keys, long brokerOffset) {
    for (Long key : keys.checkedKeys()) {
      if (arrivalOffsets.getOrDefault(key, evictedOffset) >= brokerOffset) {
        return true;
      }
    }
    return false;
  }

  @GuardedBy("this")
  private void recordArrival(ConflictKeys keys) {
    Long endOffset = logEndOffset.getAsLong();
    for (Long key : keys.recordedKeys()) {
      arrivalOffsets.putLast(key, endOffset);
      if (arrivalOffsets.size() > MAX_KEY_COUNT) {
        evictedOffset = Math.max(evictedOffset, arrivalOffsets.pollFirstEntry().getValue());
      }
    }
  }
}
