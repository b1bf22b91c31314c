package io.towline.coordinator.transaction;

import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.Timers;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transactional ids without a recent transaction, in the order of their expiry. They share one
 * timer, and take about a third of the memory of a {@link TransactionalId}. See
 * journal/decisions/coordinators/idle-transactional-ids.md.
 */
final class IdleIds {
  private static final int FIXED_BYTES = 176;

  /** The fields of a {@link TransactionalId} that outlast a transaction. */
  record IdleId(
      String name,
      long producerId,
      short producerEpoch,
      @Nullable ProducerIdentity retryIdentity,
      TransactionState state,
      long previousProducerId,
      long nextProducerId,
      int timeoutMs,
      long startTimestamp,
      short transactionVersion,
      long expiryMs) {}

  private final ShardContext context;
  private final Consumer<String> expiryListener;
  private final SequencedMap<String, IdleId> idsByName = new LinkedHashMap<>();
  private final Timers.Timer timer;
  private long sizeBytes;

  IdleIds(ShardContext context, Consumer<String> expiryListener) {
    this.context = context;
    this.expiryListener = expiryListener;
    timer = context.getTimers().create(this::expireIds);
  }

  /** {@code id} expires no earlier than those added before it. */
  void add(IdleId id) {
    if (idsByName.isEmpty()) {
      timer.restart(id.expiryMs() - context.getNowMs());
    }
    idsByName.put(id.name(), id);
    sizeBytes += estimateBytes(id.name());
  }

  @Nullable IdleId find(String name) {
    return idsByName.get(name);
  }

  void remove(String name) {
    if (idsByName.remove(name) != null) {
      sizeBytes -= estimateBytes(name);
    }
  }

  Stream<IdleId> streamIds() {
    return idsByName.values().stream();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private static long estimateBytes(String name) {
    return FIXED_BYTES + 2L * name.length();
  }

  private void expireIds() {
    for (Map.Entry<String, IdleId> first; (first = idsByName.firstEntry()) != null; ) {
      long remainingMs = first.getValue().expiryMs() - context.getNowMs();
      if (remainingMs > 0) {
        timer.restart(remainingMs);
        return;
      }
      remove(first.getKey());
      expiryListener.accept(first.getKey());
    }
  }
}
