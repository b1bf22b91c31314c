package io.towline.raft.driver;

import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.ClientIds;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.io.InboundRequest;

/** Presents a network exchange to the consensus core. */
record ExchangeRequest<Q extends Request<R>, R extends Response>(
    Exchange<Q, R> exchange, boolean isFromClient) implements InboundRequest {
  ExchangeRequest(Exchange<Q, R> exchange) {
    this(exchange, !ClientIds.isQuorumReplica(exchange.peerClientId()));
  }

  @Override
  public Request<?> request() {
    return exchange.request();
  }

  @Override
  public short version() {
    return exchange.version();
  }

  @Override
  public String listenerName() {
    return exchange.listenerName();
  }

  @Override
  public Object connection() {
    return exchange.connection();
  }

  @Override
  public boolean needsVoterAddresses() {
    return ClientIds.TOOL.equals(exchange.clientId());
  }

  @Override
  public boolean needsObservers() {
    return exchange.isForwarded() || !ClientIds.isQuery(exchange.clientId());
  }

  @Override
  public void sendResponse(Response response) {
    R typedResponse = Api.forRequest(exchange.request()).responseCodec().type().cast(response);
    if (isNotLeaderDescription(response)) {
      exchange.sendNotController(typedResponse);
    } else {
      exchange.sendResponse(typedResponse);
    }
  }

  /** A broker that forwarded DescribeQuorum must retry at the leader instead of passing this on. */
  private static boolean isNotLeaderDescription(Response response) {
    return response instanceof DescribeQuorumResponse description
        && description.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(
                partition -> partition.errorCode() == ErrorCode.NOT_LEADER_OR_FOLLOWER.code());
  }
}
