package io.towline.coordinator.consumer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.re2j.Pattern;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/**
 * Matches a client's pattern against many names, within a limit of processor time. One match can
 * take a thousand times as long as an ordinary one, which the pattern's size does not tell. Not
 * thread-safe.
 */
public final class BoundedMatcher {
  private static final long BASE_NANOS = MILLISECONDS.toNanos(250);

  /** Admits a list of 100 alternatives such as {@code .*tenant7-.*}. */
  private static final long NANOS_PER_CHARACTER = 10_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Pattern pattern;
  private final LongSupplier cpuClockNanos;
  private long remainingNanos = BASE_NANOS;

  /** Compiles {@code regex}, or throws INVALID_REGULAR_EXPRESSION. */
  public BoundedMatcher(String regex) {
    this(regex, THREADS::getCurrentThreadCpuTime);
  }

  BoundedMatcher(String regex, LongSupplier cpuClockNanos) {
    this.cpuClockNanos = cpuClockNanos;
    pattern = RegexSubscriptions.compile(regex);
  }

  int getProgramSize() {
    return pattern.programSize();
  }

  /** Throws INVALID_REGULAR_EXPRESSION once the matches so far have taken too long. */
  public boolean matches(String name) {
    long startNanos = cpuClockNanos.getAsLong();
    boolean isMatch = pattern.matches(name);
    remainingNanos +=
        NANOS_PER_CHARACTER * name.length() - (cpuClockNanos.getAsLong() - startNanos);
    if (remainingNanos < 0) {
      throw new ApiException(
          ErrorCode.INVALID_REGULAR_EXPRESSION, "The pattern takes too long to match");
    }
    return isMatch;
  }
}
