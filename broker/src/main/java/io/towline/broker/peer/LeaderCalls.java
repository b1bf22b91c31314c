package io.towline.broker.peer;

import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.protocol.Response;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends calls to the leaders of partitions, and ends each when its partition changes its leader.
 * Otherwise the calls to a silent broker would wait for their timeouts, a few at a time.
 * Thread-safe.
 */
public final class LeaderCalls {
  private record PendingCall<R>(
      PartitionId id, int leaderId, CompletableFuture<Optional<R>> result) {}

  /** In the order of their submission, which keeps simulations deterministic. */
  private final Set<PendingCall<?>> pendingCalls =
      Collections.synchronizedSet(new LinkedHashSet<>());

  private final Scheduler clock;
  private final Supplier<MetadataImage> images;
  private final long queueTimeoutMs;

  /** A call that is still queued after {@code queueTimeoutMs} is not sent. */
  public LeaderCalls(Scheduler clock, Supplier<MetadataImage> images, long queueTimeoutMs) {
    this.clock = clock;
    this.images = images;
    this.queueTimeoutMs = queueTimeoutMs;
  }

  /** Takes every image after its publication. */
  public void handleMetadata(MetadataImage image) {
    List.copyOf(pendingCalls).forEach(call -> endIfMoved(call, image));
  }

  /** The result is empty if {@code leaderId} has not answered while it led {@code id}. */
  public <E, R extends Response> CompletableFuture<Optional<R>> sendCall(
      PeerClient<E, R> client, PartitionId id, int leaderId, Object key, E entry) {
    var call = new PendingCall<R>(id, leaderId, new CompletableFuture<>());
    pendingCalls.add(call);
    // An image may have arrived before the call was in the set.
    endIfMoved(call, images.get());
    long deadlineMs = clock.getNowMs() + queueTimeoutMs;
    client.sendCall(
        leaderId,
        new PeerClient.Call<>(
            key,
            entry,
            () -> call.result.isDone() || clock.getNowMs() >= deadlineMs,
            response -> endCall(call, Optional.ofNullable(response))));
    return call.result;
  }

  private void endIfMoved(PendingCall<?> call, MetadataImage image) {
    Partition partition = image.getPartition(call.id.topicId(), call.id.index());
    if (partition == null || partition.leader() != call.leaderId) {
      endCall(call, Optional.empty());
    }
  }

  private <R> void endCall(PendingCall<R> call, Optional<R> response) {
    pendingCalls.remove(call);
    call.result.complete(response);
  }
}
