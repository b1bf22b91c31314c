package io.towline.raft.fanout;

import io.netty.channel.EventLoop;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.raft.MonotonicClock;
import io.towline.storage.segment.CorruptLogException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves snapshots and old log to some of the observers, on a thread that may wait for the disk.
 * Their connections live there too, so a mass catch-up delays no live observer's thread.
 */
final class CatchUpLoop {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpLoop.class);

  /** What the replies to all waiting observers of all threads may total: 0.3 s at 1 Gbit/s. */
  private static final int MIN_ROUND_BYTES = 32 << 20;

  /** On a faster link a round has the bytes of this duration, so that replies are larger. */
  private static final long ROUND_MS = 300;

  private static final int MIN_REPLY_BYTES = 32 << 10;
  private static final int MAX_REPLY_BYTES = 8 << 20;

  /** Reads bytes and sends one response. */
  @FunctionalInterface
  interface Transfer {
    /** Sends about {@code maxBytes} at most, and returns how many bytes it sent. */
    int send(int maxBytes) throws IOException;
  }

  /** Reads files. */
  @FunctionalInterface
  interface FileTask {
    void run() throws IOException;
  }

  private record Entry(Exchange<?, ?> exchange, ObserverSession session, Transfer transfer) {}

  private final EventLoop eventLoop;
  private final SendBudget budget;
  private final int minRoundBytes;
  private final DamageResponse damageResponse;
  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private boolean isRetryScheduled;

  CatchUpLoop(
      EventLoop eventLoop, SendBudget budget, int loopCount, DamageResponse damageResponse) {
    this.damageResponse = damageResponse;
    minRoundBytes = MIN_ROUND_BYTES / loopCount;
    this.eventLoop = eventLoop;
    this.budget = budget;
  }

  EventLoop eventLoop() {
    return eventLoop;
  }

  /** Queues {@code transfer}. If it fails, the connection closes and the observer asks again. */
  void submit(Exchange<?, ?> exchange, ObserverSession session, Transfer transfer) {
    eventLoop.execute(() -> {
      queue.add(new Entry(exchange, session, transfer));
      sendQueued();
    });
  }

  void execute(FileTask task) {
    eventLoop.execute(() -> tryRun(task));
  }

  private boolean tryRun(FileTask task) {
    try {
      task.run();
      return true;
    } catch (CorruptLogException e) {
      damageResponse.handleDamage(e);
    } catch (IOException e) {
      LOG.warn("Cannot read the metadata log or a snapshot for another node", e);
    }
    return false;
  }

  private void sendQueued() {
    while (!queue.isEmpty() && budget.hasCapacity(MonotonicClock.getMs())) {
      long roundBytes =
          Math.max(minRoundBytes, budget.estimateSentBytes(ROUND_MS, MonotonicClock.getMs()));
      int maxBytes = Math.clamp(roundBytes / queue.size(), MIN_REPLY_BYTES, MAX_REPLY_BYTES);
      Entry entry = queue.remove();
      if (!tryRun(() -> sendReply(entry, maxBytes))) {
        entry.exchange.closeConnection();
      }
    }
    if (!queue.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      var _ = eventLoop.schedule(this::retry, SendBudget.RETRY_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void sendReply(Entry entry, int maxBytes) throws IOException {
    EventLoop writer = entry.exchange.eventLoop();
    budget.addTransfer(entry.session, entry.transfer.send(maxBytes), MonotonicClock.getMs());
    // A connection moves here only after its first reply, which its previous thread writes.
    if (!writer.inEventLoop()) {
      entry.session.isReplyQueued = true;
      Futures.tryExecute(writer, () -> entry.session.isReplyQueued = false);
    }
  }

  private void retry() {
    isRetryScheduled = false;
    sendQueued();
  }
}
