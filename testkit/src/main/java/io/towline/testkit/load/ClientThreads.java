package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Clients that each repeat their step on a thread of their own, and stop together. */
final class ClientThreads implements AutoCloseable {
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(1);

  private final HistoryWriter history;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  ClientThreads(HistoryWriter history) {
    this.history = history;
  }

  /** Starts a client that stays open after {@link #stopClients}. */
  void startSharedClient(Client client) {
    startThread(client, () -> runSteps(client));
  }

  /** Starts a client that its thread closes when it stops. */
  void startOwnedClient(Client client) {
    startThread(
        client,
        () -> {
          runSteps(client);
          client.close();
        });
  }

  /** Waits for the current steps, and runs no more. */
  void stopClients() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(Thread::interrupt);
    try {
      stopClients();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void startThread(Client client, Runnable task) {
    threads.add(Thread.ofPlatform().daemon().name(client.getClass().getSimpleName()).start(task));
  }

  private void runSteps(Client client) {
    while (!stopped) {
      try {
        client.runStep();
      } catch (Exception | AssertionError e) {
        history.appendFailure(client.getClass().getSimpleName(), e + ", cause: " + e.getCause());
        Waits.sleep(FAILURE_BACKOFF);
      }
    }
  }
}
