package io.towline.broker.partition;

import io.towline.broker.client.ClientProfile;
import io.towline.broker.producer.BatchComparison;
import io.towline.protocol.ErrorCode;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The conditions of an append, and where its outcome goes.
 *
 * @param waitsForReplicas whether the batch must be on the disks of all in-sync replicas, and not
 *     only on the leader's
 * @param expectsResponse false for {@code acks=0}
 * @param callback runs on {@code executor}, in the order of the appends
 * @param comparison the result for the stored batch that has this batch's sequence
 */
public record AppendRequest(
    int expectedLeaderEpoch,
    boolean waitsForReplicas,
    boolean expectsResponse,
    int timeoutMs,
    Executor executor,
    Consumer<ErrorCode> callback,
    ClientProfile client,
    BatchComparison comparison) {
  public AppendRequest(
      int expectedLeaderEpoch,
      boolean waitsForReplicas,
      int timeoutMs,
      Executor executor,
      Consumer<ErrorCode> callback) {
    this(
        expectedLeaderEpoch,
        waitsForReplicas,
        /* expectsResponse= */ true,
        timeoutMs,
        executor,
        callback,
        ClientProfile.DEFAULT,
        BatchComparison.NONE);
  }
}
