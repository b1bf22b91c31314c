package io.towline.coordinator.consumer;

import io.towline.protocol.ApiException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Matches one pattern against names, in steps of bounded cost. */
public final class PatternScan {
  /** In instructions times characters, each of which takes up to about 5 ns. */
  private static final long STEP_COST = 2_000_000;

  /** A compiled instruction and its state in a match. */
  private static final int INSTRUCTION_BYTES = 128;

  private final BoundedMatcher matcher;
  private final Iterator<String> candidates;
  private final Function<List<String>, CompletableFuture<List<String>>> filter;
  private final List<String> names;

  /** The matches that {@link #filter} has yet to decide, or for which it has failed. */
  private final List<CompletableFuture<List<String>>> pendingNames = new ArrayList<>();

  private @Nullable ApiException failure;

  /** The metadata offset up to which the result is complete, or -1 if it must be repeated. */
  long version;

  public PatternScan(BoundedMatcher matcher, Iterator<String> candidates) {
    this(matcher, List.of(), candidates, CompletableFuture::completedFuture, -1);
  }

  /** The result also has {@code knownNames}. */
  PatternScan(
      BoundedMatcher matcher,
      List<String> knownNames,
      Iterator<String> candidates,
      Function<List<String>, CompletableFuture<List<String>>> filter,
      long version) {
    this.matcher = matcher;
    names = new ArrayList<>(knownNames);
    this.candidates = candidates;
    this.filter = filter;
    this.version = version;
  }

  /** The names belong to the image, so only their references count. */
  long estimateBytes() {
    return (long) INSTRUCTION_BYTES * matcher.getProgramSize() + (long) Long.BYTES * names.size();
  }

  boolean isRunning() {
    return hasCandidates() || !pendingNames.stream().allMatch(CompletableFuture::isDone);
  }

  /** Whether the filter has failed, so that an ended scan has no result. */
  boolean isUndecided() {
    return pendingNames.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
  }

  private boolean hasCandidates() {
    return failure == null && candidates.hasNext();
  }

  /** Matches the next names, and returns whether any remain. */
  public boolean runStep() {
    var matches = new ArrayList<String>();
    try {
      for (long cost = 0; cost < STEP_COST && hasCandidates(); ) {
        String name = candidates.next();
        cost += (long) matcher.getProgramSize() * name.length();
        if (matcher.matches(name)) {
          matches.add(name);
        }
      }
    } catch (ApiException e) {
      failure = e;
    }
    if (!matches.isEmpty()) {
      CompletableFuture<List<String>> visible = filter.apply(matches);
      if (visible.state() == Future.State.SUCCESS) {
        names.addAll(visible.resultNow());
      } else {
        pendingNames.add(visible);
      }
    }
    return hasCandidates();
  }

  /** Returns the result of an ended scan, or throws INVALID_REGULAR_EXPRESSION. */
  public List<String> getNames() {
    if (failure != null) {
      throw failure;
    }
    pendingNames.forEach(visible -> names.addAll(visible.resultNow()));
    pendingNames.clear();
    return names;
  }
}
