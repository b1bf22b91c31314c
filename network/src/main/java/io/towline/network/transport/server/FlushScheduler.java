package io.towline.network.transport.server;

import io.towline.network.Connection;

/**
 * Lets the responses of one connection share system calls. All state belongs to the connection's
 * event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed flush closes the channel.
final class FlushScheduler {
  /**
   * After {@link Connection#allowPipelining}, a response waits this long at most for the later
   * ones.
   */
  private static final int MAX_COALESCING_DELAY_MS = 2;

  private final ServerConnection connection;
  private final RequestQueue requests;
  private final ResponseQueue responses;
  private final SendProgress progress;
  private final Runnable flushTask = this::flush;
  private boolean isFlushScheduled;

  FlushScheduler(
      ServerConnection connection,
      RequestQueue requests,
      ResponseQueue responses,
      SendProgress progress) {
    this.progress = progress;
    this.connection = connection;
    this.requests = requests;
    this.responses = responses;
  }

  void requestFlush() {
    if (requests.isReading() || (isFlushScheduled && !requests.isPipelining())) {
      return;
    }
    if (!responses.hasUnansweredRequests() && !requests.isDispatching()) {
      flush();
    } else if (!isFlushScheduled) {
      // More responses may complete in the current task, and can share one system call.
      isFlushScheduled = true;
      if (requests.isPipelining()) {
        connection.schedule(flushTask, MAX_COALESCING_DELAY_MS);
      } else {
        connection.execute(flushTask);
      }
    }
  }

  void flush() {
    isFlushScheduled = false;
    responses.flush();
    progress.startSampling(connection.getLoops().isClusterTraffic());
  }
}
