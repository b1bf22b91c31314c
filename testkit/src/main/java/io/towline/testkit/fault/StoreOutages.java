package io.towline.testkit.fault;

import io.towline.testkit.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes a DirectoryStore fail at intervals, by renaming its directory, until it is closed. */
final class StoreOutages implements AutoCloseable {
  private static final Duration UPTIME = Duration.ofSeconds(7);
  private static final Duration DOWNTIME = Duration.ofSeconds(3);

  private final CompletableFuture<Void> completion;
  private volatile boolean isClosed;

  StoreOutages(Path store) {
    completion = CompletableFuture.runAsync(() -> repeatOutages(store), Thread::startVirtualThread);
  }

  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }

  private void repeatOutages(Path store) {
    Path hidden = store.resolveSibling("unavailable-store");
    try {
      for (Waits.sleep(UPTIME); !isClosed; Waits.sleep(UPTIME)) {
        Files.move(store, hidden);
        Waits.sleep(DOWNTIME);
        Files.move(hidden, store);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
