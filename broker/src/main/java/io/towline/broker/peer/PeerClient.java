package io.towline.broker.peer;

import io.towline.broker.replication.Peers;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends entries to other brokers without delay. The entries that accumulate while all connections
 * to a broker are busy share its next request. Thread-safe.
 *
 * @param <E> an entry of a request
 * @param <R> the response
 */
public final class PeerClient<E, R extends Response> {
  /** A broker serves one request of a connection at a time, and each waits for replication. */
  public static final int MAX_CONNECTIONS_PER_BROKER = 8;

  private static final int MAX_ENTRIES_PER_REQUEST = 500;
  private static final int MAX_QUEUED_ENTRIES = 100_000;

  /**
   * An entry and its receiver.
   *
   * @param key identifies the entry in the response, so a request has each key once
   * @param callback gets null if the entry was not sent or not answered
   */
  public record Call<E, R>(
      Object key, E entry, BooleanSupplier isCancelled, Consumer<@Nullable R> callback) {}

  private final Peers peers;
  private final Supplier<MetadataImage> images;
  private final Function<List<E>, Request<R>> requestFactory;
  private final Function<E, Object> scopeGetter;
  private final VersionRange versions;
  private final int timeoutMs;
  private final int maxConnectionCount;
  private final Map<Integer, Destination> destinations = new ConcurrentHashMap<>();

  public PeerClient(
      Peers peers,
      Supplier<MetadataImage> images,
      Function<List<E>, Request<R>> requestFactory,
      VersionRange versions,
      int timeoutMs) {
    this(peers, images, requestFactory, _ -> "", versions, timeoutMs);
  }

  /** Only entries for which {@code scopeGetter} returns equal values share a request. */
  public PeerClient(
      Peers peers,
      Supplier<MetadataImage> images,
      Function<List<E>, Request<R>> requestFactory,
      Function<E, Object> scopeGetter,
      VersionRange versions,
      int timeoutMs) {
    this(
        peers,
        images,
        requestFactory,
        scopeGetter,
        versions,
        timeoutMs,
        MAX_CONNECTIONS_PER_BROKER);
  }

  /** Opens at most {@code maxConnectionCount} connections to each broker. */
  public PeerClient(
      Peers peers,
      Supplier<MetadataImage> images,
      Function<List<E>, Request<R>> requestFactory,
      Function<E, Object> scopeGetter,
      VersionRange versions,
      int timeoutMs,
      int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
    this.scopeGetter = scopeGetter;
    this.peers = peers;
    this.images = images;
    this.requestFactory = requestFactory;
    this.versions = versions;
    this.timeoutMs = timeoutMs;
  }

  /** Sends an entry that needs no key. The future fails unless its request is answered. */
  public CompletableFuture<R> sendEntry(int brokerId, E entry) {
    return sendKeyedEntry(brokerId, new Object(), entry);
  }

  /** The same, in a request that has no other entry. */
  public CompletableFuture<R> sendAlone(int brokerId, E entry) {
    return sendKeyedEntry(brokerId, this, entry);
  }

  private CompletableFuture<R> sendKeyedEntry(int brokerId, Object key, E entry) {
    var result = new CompletableFuture<R>();
    sendCall(
        brokerId,
        new Call<>(
            key,
            entry,
            result::isDone,
            response -> {
              if (response != null) {
                result.complete(response);
              } else {
                result.completeExceptionally(
                    new ApiException(
                        ErrorCode.BROKER_NOT_AVAILABLE,
                        "Broker %d did not answer.".formatted(brokerId)));
              }
            }));
    return result;
  }

  public void sendCall(int brokerId, Call<E, R> call) {
    peers
        .getScheduler(brokerId)
        .execute(() -> destinations.computeIfAbsent(brokerId, Destination::new).addCall(call));
  }

  /** The queue and connections of one broker. Confined to that broker's scheduler. */
  private final class Destination {
    private final int brokerId;
    private final Deque<Call<E, R>> queue = new ArrayDeque<>();
    private final Deque<RequestSender> idleSenders = new ArrayDeque<>();
    private long brokerEpoch = -1;
    private int inFlightCount;
    private boolean isFlushScheduled;

    Destination(int brokerId) {
      this.brokerId = brokerId;
    }

    void addCall(Call<E, R> call) {
      if (queue.size() >= MAX_QUEUED_ENTRIES) {
        call.callback.accept(null);
        return;
      }
      queue.add(call);
      if (!isFlushScheduled) {
        isFlushScheduled = true;
        peers.getScheduler(brokerId).execute(this::flushQueue);
      }
    }

    private void flushQueue() {
      isFlushScheduled = false;
      while (!queue.isEmpty() && inFlightCount < maxConnectionCount) {
        var calls = new LinkedHashMap<Object, Call<E, R>>();
        Object scope = null;
        var skipped = new ArrayList<Call<E, R>>();
        while (!queue.isEmpty()
            && calls.size() + skipped.size() < MAX_ENTRIES_PER_REQUEST
            && !calls.containsKey(queue.getFirst().key)) {
          Call<E, R> call = queue.removeFirst();
          if (call.isCancelled.getAsBoolean()) {
            call.callback.accept(null);
          } else if (scope == null || scope.equals(scopeGetter.apply(call.entry))) {
            scope = scope == null ? scopeGetter.apply(call.entry) : scope;
            calls.put(call.key, call);
          } else {
            skipped.add(call);
          }
        }
        skipped.reversed().forEach(queue::addFirst);
        if (!calls.isEmpty()) {
          sendRequest(List.copyOf(calls.values()));
        }
      }
    }

    private void sendRequest(List<Call<E, R>> calls) {
      RequestSender sender = takeSender();
      if (sender == null) {
        calls.forEach(call -> call.callback.accept(null));
        return;
      }
      long senderEpoch = brokerEpoch;
      inFlightCount++;
      Futures.handleResult(
          sender.sendUnlessCancelled(
              requestFactory.apply(calls.stream().map(Call::entry).toList()),
              versions,
              timeoutMs,
              () -> calls.stream().anyMatch(call -> call.isCancelled.getAsBoolean())),
          (response, _) -> {
            inFlightCount--;
            if (senderEpoch == brokerEpoch) {
              idleSenders.push(sender);
            } else {
              sender.close();
            }
            calls.forEach(call -> call.callback.accept(response));
            peers.getScheduler(brokerId).execute(this::flushQueue);
          });
    }

    /**
     * Closes the idle senders after a change of {@code brokerEpoch}, because the address may
     * differ.
     */
    private @Nullable RequestSender takeSender() {
      Broker registration = images.get().getBroker(brokerId);
      if (registration == null) {
        return null;
      }
      if (registration.epoch() != brokerEpoch) {
        brokerEpoch = registration.epoch();
        idleSenders.forEach(RequestSender::close);
        idleSenders.clear();
      }
      return idleSenders.isEmpty() ? peers.connect(registration) : idleSenders.pop();
    }
  }
}
