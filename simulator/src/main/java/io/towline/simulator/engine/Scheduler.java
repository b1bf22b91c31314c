package io.towline.simulator.engine;

import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The one clock, random source and event queue of a simulation. Times are in microseconds. */
public final class Scheduler {
  public static final long MICROS_PER_MS = 1000;

  private record Event(long timeUs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeUs != other.timeUs
          ? Long.compare(timeUs, other.timeUs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final Map<String, Long> counters = new TreeMap<>();
  private @Nullable Consumer<String> traceConsumer;
  private long nowUs;
  private long eventCount;

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public <T> T pickRandom(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns a value whose logarithm is uniform, so that short and long spans are both common. */
  public long drawLogUniform(long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  public long getNowUs() {
    return nowUs;
  }

  public long getNowMs() {
    return nowUs / MICROS_PER_MS;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void scheduleUs(long delayUs, Runnable action) {
    events.add(new Event(nowUs + Math.max(0, delayUs), eventCount++, action));
  }

  public void scheduleMs(long delayMs, Runnable action) {
    scheduleUs(delayMs * MICROS_PER_MS, action);
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Runs events until {@code condition} holds, and returns false if that takes too long. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    long deadlineUs = nowUs + timeoutMs * MICROS_PER_MS;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.timeUs > deadlineUs) {
        nowUs = deadlineUs;
        return false;
      }
      events.remove();
      nowUs = next.timeUs;
      next.action.run();
    }
    return true;
  }

  /** Counts a fault or a protocol state that the run has reached. */
  public void countEvent(String name) {
    counters.merge(name, 1L, Long::sum);
  }

  public Map<String, Long> getCounters() {
    return counters;
  }

  public void setTraceConsumer(@Nullable Consumer<String> traceConsumer) {
    this.traceConsumer = traceConsumer;
  }

  public void trace(Supplier<String> line) {
    if (traceConsumer != null) {
      traceConsumer.accept(line.get());
    }
  }
}
