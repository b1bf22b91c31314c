package io.towline.testkit.history;

import io.towline.testkit.history.Event.Action;
import io.towline.testkit.history.Event.Failure;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/** Appends events from any thread to a history file, and supplies their clock. */
public final class HistoryWriter implements AutoCloseable {
  private final long originNanos = System.nanoTime();
  private final BufferedWriter output;

  public HistoryWriter(Path file) throws IOException {
    output = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
  }

  public long getTimeMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNanos);
  }

  public void append(Event event) {
    try {
      // The writer's own lock keeps one call's characters together.
      output.write(History.MAPPER.writeValueAsString(event) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void appendAction(String countName) {
    append(new Action(countName, getTimeMicros()));
  }

  public void appendFailure(String client, Object error) {
    append(new Failure(client, error.toString(), getTimeMicros()));
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
