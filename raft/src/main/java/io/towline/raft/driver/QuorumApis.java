package io.towline.raft.driver;

import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.BeginQuorumEpochRequest;
import io.towline.protocol.message.quorum.BeginQuorumEpochResponse;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.EndQuorumEpochRequest;
import io.towline.protocol.message.quorum.EndQuorumEpochResponse;
import io.towline.protocol.message.quorum.FetchSnapshotRequest;
import io.towline.protocol.message.quorum.FetchSnapshotResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.message.quorum.UpdateRaftVoterRequest;
import io.towline.protocol.message.quorum.UpdateRaftVoterResponseBuilder;
import io.towline.protocol.message.quorum.VoteRequest;
import io.towline.protocol.message.quorum.VoteResponse;
import io.towline.raft.core.fetch.FetchCall;
import io.towline.raft.fanout.FanOut;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Consumer;

/** Authorizes quorum requests and routes them to the Raft thread or to the observer fan-out. */
final class QuorumApis {
  private static final short DENIED = ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code();
  private static final String DENIED_MESSAGE =
      ErrorCode.CLUSTER_AUTHORIZATION_FAILED.defaultMessage();

  private final RaftThread raftThread;
  private final FanOut fanOut;

  /** The connections with a probe since their last DescribeQuorum, as only a replica sends it. */
  private final Set<Object> probingConnections =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  QuorumApis(RaftThread raftThread, FanOut fanOut) {
    this.raftThread = raftThread;
    this.fanOut = fanOut;
  }

  void register(ApiRegistry registry) {
    registry.register(
        FetchRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new FetchResponse(0, DENIED, 0, List.of(), List.of()),
            this::handleFetch));
    registry.register(
        FetchSnapshotRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new FetchSnapshotResponse(0, DENIED, List.of(), List.of()),
            fanOut::handleFetchSnapshot));
    registry.register(
        VoteRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new VoteResponse(DENIED, List.of(), List.of()),
            this::handleVoterRequest));
    registry.register(
        BeginQuorumEpochRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new BeginQuorumEpochResponse(DENIED, List.of(), List.of()),
            this::handleVoterRequest));
    registry.register(
        EndQuorumEpochRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new EndQuorumEpochResponse(DENIED, List.of(), List.of()),
            this::handleVoterRequest));
    registry.register(
        UpdateRaftVoterRequest.class,
        requirePermission(
            AclOperation.CLUSTER_ACTION,
            new UpdateRaftVoterResponseBuilder().setErrorCode(DENIED).build(),
            raftThread::submitRequest));
    registry.register(DescribeQuorumRequest.class, this::handleDescribeQuorum);
    registry.register(
        AddRaftVoterRequest.class,
        requirePermission(
            AclOperation.ALTER,
            new AddRaftVoterResponse(0, DENIED, DENIED_MESSAGE),
            raftThread::submitRequest));
    registry.register(
        RemoveRaftVoterRequest.class,
        requirePermission(
            AclOperation.ALTER,
            new RemoveRaftVoterResponse(0, DENIED, DENIED_MESSAGE),
            raftThread::submitRequest));
  }

  private static <Q extends Request<R>, R extends Response>
      Consumer<Exchange<Q, R>> requirePermission(
          AclOperation operation, R denial, Consumer<Exchange<Q, R>> handler) {
    return exchange -> {
      if (exchange.caller().authorizeCluster(operation)) {
        handler.accept(exchange);
      } else {
        exchange.sendResponse(denial);
      }
    };
  }

  private void handleVoterRequest(Exchange<?, ?> exchange) {
    raftThread.adoptConnection(exchange.connection());
    raftThread.submitRequest(exchange);
  }

  private void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    if (exchange.request().maxWaitMs() == 0
        && FetchCall.parse(exchange.request(), exchange.version(), exchange.listenerName())
            .isProbe()) {
      probingConnections.add(exchange.connection());
    }
    fanOut.handleFetch(exchange);
  }

  private void handleDescribeQuorum(
      Exchange<DescribeQuorumRequest, DescribeQuorumResponse> exchange) {
    // A broker's read index must not fall back to a Fetch, for which no leadership is confirmed.
    boolean isBrokerQuery =
        !exchange.isForwarded()
            && ClientIds.isQuery(exchange.clientId())
            && exchange.caller().authorizeCluster(AclOperation.CLUSTER_ACTION);
    if (!isBrokerQuery && !exchange.caller().authorizeCluster(AclOperation.DESCRIBE)) {
      exchange.sendResponse(
          new DescribeQuorumResponse(DENIED, DENIED_MESSAGE, List.of(), List.of()));
      return;
    }
    boolean isFromClient = !probingConnections.remove(exchange.connection());
    raftThread.submit(
        replica -> replica.handleRequest(new ExchangeRequest<>(exchange, isFromClient)));
  }
}
