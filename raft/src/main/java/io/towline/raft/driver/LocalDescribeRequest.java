package io.towline.raft.driver;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.quorum.DescribeQuorumRequestCodec;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.wire.QuorumRequests;
import java.util.concurrent.CompletableFuture;

/** A DescribeQuorum request from this process. */
record LocalDescribeRequest(
    String listenerName, CompletableFuture<DescribeQuorumResponse.Partition> result)
    implements InboundRequest {
  @Override
  public Request<?> request() {
    return QuorumRequests.DESCRIBE_QUORUM;
  }

  @Override
  public short version() {
    return DescribeQuorumRequestCodec.INSTANCE.maxVersion();
  }

  @Override
  public void sendResponse(Response response) {
    result.complete(
        ((DescribeQuorumResponse) response).topics().getFirst().partitions().getFirst());
  }
}
