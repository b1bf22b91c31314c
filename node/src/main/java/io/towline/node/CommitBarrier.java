package io.towline.node;

import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import java.util.concurrent.CompletableFuture;

/**
 * Excludes the answer of a deposed controller, for those that answer queries from their own state.
 * It has the controller commit a producer id block, which is the only record that a broker can
 * request without another effect. A later query goes to the same controller or a successor, which
 * both have every earlier commit.
 */
public final class CommitBarrier {
  private CommitBarrier() {}

  /** Returns whether a record has committed after this call. The future never fails. */
  public static CompletableFuture<Boolean> commitRecord(
      ControllerChannel channel, int brokerId, long brokerEpoch, int timeoutMs) {
    return channel
        .send(
            new AllocateProducerIdsRequest(brokerId, brokerEpoch),
            ControllerResponse::isNotController,
            timeoutMs)
        .handle((response, _) -> response != null && response.errorCode() == ErrorCode.NONE.code());
  }
}
