package io.towline.server.text;

import java.io.PrintStream;
import java.time.Duration;

/** A line that a terminal redraws, and that a log file gets every few seconds. */
public final class ProgressLine implements AutoCloseable {
  private static final String CLEAR_LINE = "\r\033[K";
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final PrintStream output;
  private final boolean isTerminal;
  private long printNanos = System.nanoTime() - LOG_INTERVAL_NANOS;
  private String printedText = "";

  public ProgressLine(PrintStream output, boolean isTerminal) {
    this.output = output;
    this.isTerminal = isTerminal;
  }

  public void showText(String text) {
    if (isTerminal) {
      // Without automatic wrapping, a narrow terminal truncates the line and so can clear it.
      output.print(CLEAR_LINE + "\033[?7l" + text + "\033[?7h");
      output.flush();
    } else if (!text.equals(printedText) && System.nanoTime() - printNanos >= LOG_INTERVAL_NANOS) {
      output.println(text);
      printNanos = System.nanoTime();
      printedText = text;
    }
  }

  @Override
  public void close() {
    if (isTerminal) {
      output.print(CLEAR_LINE);
      output.flush();
    }
  }
}
