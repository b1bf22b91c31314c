package io.towline.raft.fanout;

import io.towline.network.Exchange;
import io.towline.storage.CorruptLogException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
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

  private record Entry(
      Exchange<?, ?> exchange, ObserverSession session, Transfer transfer, long requestMs) {}

  private final FanOutThread thread;
  private final SendBudget budget;
  private final int minRoundBytes;
  private final Consumer<CorruptLogException> damageHandler;
  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private boolean isRetryScheduled;

  CatchUpLoop(
      FanOutThread thread,
      SendBudget budget,
      int loopCount,
      Consumer<CorruptLogException> damageHandler) {
    this.damageHandler = damageHandler;
    minRoundBytes = MIN_ROUND_BYTES / loopCount;
    this.thread = thread;
    this.budget = budget;
  }

  FanOutThread getThread() {
    return thread;
  }

  /** Queues {@code transfer}. If it fails, the connection closes and the observer asks again. */
  void submit(Exchange<?, ?> exchange, ObserverSession session, Transfer transfer) {
    thread.execute(() -> {
      queue.add(new Entry(exchange, session, transfer, thread.getNowMs()));
      sendQueued();
    });
  }

  void execute(FileTask task) {
    thread.execute(() -> tryRun(task));
  }

  private boolean tryRun(FileTask task) {
    try {
      task.run();
      return true;
    } catch (CorruptLogException e) {
      damageHandler.accept(e);
    } catch (IOException e) {
      LOG.warn("Cannot read the metadata log or a snapshot for another node", e);
    }
    return false;
  }

  private void sendQueued() {
    while (!queue.isEmpty() && budget.hasCapacity(thread.getNowMs())) {
      long roundBytes =
          Math.max(minRoundBytes, budget.estimateSentBytes(ROUND_MS, thread.getNowMs()));
      int maxBytes = Math.clamp(roundBytes / queue.size(), MIN_REPLY_BYTES, MAX_REPLY_BYTES);
      Entry entry = queue.remove();
      if (!tryRun(() -> sendReply(entry, maxBytes))) {
        entry.exchange.closeConnection();
      }
    }
    if (!queue.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      thread.schedule(this::retry, SendBudget.RETRY_MS);
    }
  }

  private void sendReply(Entry entry, int roundShareBytes) throws IOException {
    Executor writer = thread.isWriterOf(entry.exchange) ? null : entry.exchange.scheduler();
    ReplySizer sizer = entry.session.replySizer;
    int limitBytes = sizer.updateLimitBytes(entry.requestMs, thread.getNowMs());
    int sizeBytes = entry.transfer.send(Math.min(roundShareBytes, limitBytes));
    sizer.recordReply(sizeBytes);
    budget.addTransfer(entry.session, sizeBytes, thread.getNowMs());
    // A connection moves here only after its first reply, which its previous thread writes.
    if (writer != null) {
      entry.session.isReplyQueued = true;
      writer.execute(() -> entry.session.isReplyQueued = false);
    }
  }

  private void retry() {
    isRetryScheduled = false;
    sendQueued();
  }
}
