package io.towline.broker.produce;

import io.towline.broker.partition.AppendOutcome;
import io.towline.broker.partition.PartitionId;
import io.towline.protocol.record.RecordBatch;
import java.util.concurrent.CompletableFuture;

/** What the handler of a request that may be from kafkajs asks of its {@link ProduceForwarder}. */
public interface ForwardingHooks {
  /** Whether a batch must be refused, because earlier ones for its partition were forwarded. */
  default boolean mustForward(String topic, int index) {
    return false;
  }

  /** Runs as soon as a batch's partition turns out to have another leader. */
  default void handleNotLeader(String topic, int index) {}

  /** Asks the leader what became of {@code batch}, which a removed replica has appended. */
  default CompletableFuture<AppendOutcome> fetchOutcome(PartitionId id, RecordBatch batch) {
    return CompletableFuture.completedFuture(AppendOutcome.UNKNOWN);
  }
}
