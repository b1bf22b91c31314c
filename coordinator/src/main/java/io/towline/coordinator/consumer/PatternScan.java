package io.towline.coordinator.consumer;

import io.towline.protocol.ApiException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Matches one pattern against names, in steps of bounded cost. */
public final class PatternScan {
  /** In instructions times characters, each of which takes up to about 5 ns. */
  private static final long STEP_COST = 2_000_000;

  /** A compiled instruction and its state in a match. */
  private static final int INSTRUCTION_BYTES = 128;

  private final BoundedMatcher matcher;
  private final Iterator<String> candidates;
  private final Predicate<String> isVisible;
  private final List<String> names;
  private @Nullable ApiException failure;

  /** The metadata offset up to which the result is complete, or -1 if it must be repeated. */
  long version;

  public PatternScan(BoundedMatcher matcher, Iterator<String> candidates) {
    this(matcher, List.of(), candidates, _ -> true, -1);
  }

  /** The result also has {@code knownNames}. */
  PatternScan(
      BoundedMatcher matcher,
      List<String> knownNames,
      Iterator<String> candidates,
      Predicate<String> isVisible,
      long version) {
    this.matcher = matcher;
    names = new ArrayList<>(knownNames);
    this.candidates = candidates;
    this.isVisible = isVisible;
    this.version = version;
  }

  /** The names belong to the image, so only their references count. */
  long estimateBytes() {
    return (long) INSTRUCTION_BYTES * matcher.getProgramSize() + (long) Long.BYTES * names.size();
  }

  boolean isRunning() {
    return failure == null && candidates.hasNext();
  }

  /** Matches the next names, and returns whether any remain. */
  public boolean runStep() {
    try {
      for (long cost = 0; cost < STEP_COST && isRunning(); ) {
        String name = candidates.next();
        cost += (long) matcher.getProgramSize() * name.length();
        if (matcher.matches(name) && isVisible.test(name)) {
          names.add(name);
        }
      }
    } catch (ApiException e) {
      failure = e;
    }
    return isRunning();
  }

  /** Returns the result of an ended scan, or throws INVALID_REGULAR_EXPRESSION. */
  public List<String> getNames() {
    if (failure != null) {
      throw failure;
    }
    return names;
  }
}
