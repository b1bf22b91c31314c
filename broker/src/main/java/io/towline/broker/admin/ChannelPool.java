package io.towline.broker.admin;

import io.towline.node.ControllerChannel;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Several channels to the active controller. A controller handles one request of a connection at a
 * time, so on a single channel a slow bulk change would delay every small one.
 */
final class ChannelPool implements ControllerChannel {
  private static final int CHANNEL_COUNT = 16;

  private final List<Slot> slots;

  private record Slot(ControllerChannel channel, AtomicInteger pendingCount) {}

  ChannelPool(Supplier<ControllerChannel> factory) {
    slots =
        Stream.generate(() -> new Slot(factory.get(), new AtomicInteger()))
            .limit(CHANNEL_COUNT)
            .toList();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The caller gets the original, to cancel it.
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs) {
    // Ties go to the first, so a channel connects only when the ones before it are busy.
    Slot slot =
        Collections.min(
            slots, Comparator.comparingInt(candidate -> candidate.pendingCount().get()));
    slot.pendingCount().incrementAndGet();
    CompletableFuture<R> response = slot.channel().send(request, isNotController, timeoutMs);
    response.whenComplete((_, _) -> slot.pendingCount().decrementAndGet());
    return response;
  }

  @Override
  public void close() {
    slots.forEach(slot -> slot.channel().close());
  }
}
