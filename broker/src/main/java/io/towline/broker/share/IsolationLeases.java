package io.towline.broker.share;

import io.towline.broker.peer.PeerClient;
import io.towline.broker.replication.Peers;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.Broker;
import io.towline.network.Futures;
import io.towline.network.VersionRange;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.IsolationLeaseSignal;
import io.towline.protocol.extension.PeerVersion;
import io.towline.protocol.message.share.ShareAcknowledgeResponse;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.function.Consumer;

/** Routes each member's lease requests to one broker, its arbiter, and serves those of others. */
final class IsolationLeases {
  private static final int TIMEOUT_MS = 5_000;

  private final ShareContext context;
  private final IsolationLeaseTable table = new IsolationLeaseTable();
  private final PeerClient<IsolationLeaseSignal, ShareAcknowledgeResponse> client;

  IsolationLeases(ShareContext context, Peers peers) {
    this.context = context;
    // One connection keeps a release behind the renewals of its lease.
    client =
        new PeerClient<>(
            peers,
            context::getImage,
            signals -> signals.getFirst().encode(),
            _ -> "",
            VersionRange.ALL,
            TIMEOUT_MS,
            /* maxConnectionCount= */ 1);
  }

  IsolationLeaseSignal createAcquisition(ShareSession session) {
    return new IsolationLeaseSignal(
        session.groupId,
        session.memberId,
        /* isRelease= */ false,
        getLocalId(),
        context.takeSequence());
  }

  /** Calls back with whether the lease is granted, in a later task of the context's scheduler. */
  void sendSignal(IsolationLeaseSignal signal, Consumer<Boolean> callback) {
    Consumer<ErrorCode> errorHandler = createErrorHandler(context.scheduler, callback);
    int arbiterId = selectArbiterId(signal);
    if (arbiterId == getLocalId()) {
      errorHandler.accept(applySignal(signal));
      return;
    }
    Futures.handleResult(
        client.sendAlone(arbiterId, signal),
        (response, _) ->
            errorHandler.accept(
                response == null
                    ? ErrorCode.REQUEST_TIMED_OUT
                    : ErrorCode.forCode(response.errorCode())));
  }

  /**
   * Returns the handler for the result of a signal that is sent now. A grant counts only within
   * {@link #TIMEOUT_MS}, so that its first renewal precedes its expiry at the arbiter.
   */
  static Consumer<ErrorCode> createErrorHandler(Scheduler scheduler, Consumer<Boolean> callback) {
    long deadlineMs = scheduler.getNowMs() + TIMEOUT_MS;
    return error ->
        scheduler.execute(
            () -> callback.accept(isGranted(error) && scheduler.getNowMs() <= deadlineMs));
  }

  /** Serves {@code signal} as its member's arbiter. */
  ErrorCode applySignal(IsolationLeaseSignal signal) {
    return table.applySignal(signal, context.scheduler.getNowMs())
        ? ErrorCode.NONE
        : IsolationLeaseSignal.REFUSAL;
  }

  /** An arbiter of release 0.4.0 has no leases and returns other errors, which must not block. */
  private static boolean isGranted(ErrorCode error) {
    return error != IsolationLeaseSignal.REFUSAL && error != ErrorCode.REQUEST_TIMED_OUT;
  }

  /** With rendezvous hashing, a broker's fence or return moves only that broker's members. */
  private int selectArbiterId(IsolationLeaseSignal signal) {
    long seed = HashCommon.murmurHash3(IsolationLeaseTable.hashMember(signal));
    return context.getImage().getBrokers().stream()
        .filter(broker ->
            !broker.isFenced()
                && PeerCapabilities.getBrokerVersion(broker).isAtLeast(PeerVersion.RELEASE_0_4))
        .map(Broker::id)
        .max(Comparator.comparingLong(id -> HashCommon.murmurHash3(seed + id)))
        .orElseGet(this::getLocalId);
  }

  private int getLocalId() {
    return context.replicas.getBroker().getId();
  }
}
