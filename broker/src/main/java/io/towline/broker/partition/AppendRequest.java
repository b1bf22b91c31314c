package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The conditions of an append, and where its outcome goes.
 *
 * @param waitsForReplicas whether the batch must be on the disks of all in-sync replicas, and not
 *     only on the leader's
 * @param callback runs on {@code executor}, in the order of the appends
 * @param isKafkajs whether the batch may be from kafkajs, which can lose records in any retry
 * @param isSarama whether the client is recognized as Sarama, which renews a retry's timestamps
 * @param isFranzGo whether the client is recognized as franz-go, which keeps a retry's timestamps
 * @param mayReuseSequences whether the client may send other records with a stored batch's
 *     sequences
 * @param comparison the result for the stored batch that has this batch's sequence
 */
public record AppendRequest(
    int expectedLeaderEpoch,
    boolean waitsForReplicas,
    int timeoutMs,
    Executor executor,
    Consumer<ErrorCode> callback,
    boolean isKafkajs,
    boolean isSarama,
    boolean isFranzGo,
    boolean mayReuseSequences,
    ReusedSequences.Comparison comparison) {
  public AppendRequest(
      int expectedLeaderEpoch,
      boolean waitsForReplicas,
      int timeoutMs,
      Executor executor,
      Consumer<ErrorCode> callback) {
    this(
        expectedLeaderEpoch,
        waitsForReplicas,
        timeoutMs,
        executor,
        callback,
        /* isKafkajs= */ false,
        /* isSarama= */ false,
        /* isFranzGo= */ false,
        /* mayReuseSequences= */ false,
        ReusedSequences.Comparison.NONE);
  }
}
