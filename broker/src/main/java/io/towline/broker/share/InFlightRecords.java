package io.towline.broker.share;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.AcknowledgementBatch;
import io.towline.protocol.message.share.AcquiredRecords;
import io.towline.protocol.message.share.StateBatch;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The delivery state of a share partition's offsets: a state machine without I/O. All offsets below
 * the start offset are complete, ranges cover those up to the end offset, and the rest are
 * available. Each change that must survive the leader is collected for {@link #takeChanges}.
 */
final class InFlightRecords {
  /** Keeps the complete offsets above the start offset countable in an int32. */
  private static final long MAX_SPAN = 1 << 30;

  private enum State {
    AVAILABLE,
    ACQUIRED,
    ARCHIVING,
    COMPLETE
  }

  private static final class Range {
    final long firstOffset;
    long lastOffset;
    State state = State.AVAILABLE;
    short deliveryCount;
    String memberId = "";
    long deadlineMs;

    /** Whether an attempt may have ended without an acknowledgement, as at a consumer's crash. */
    boolean wasAbandoned;

    /** The {@link StateBatch#deliveryState} of a complete range. */
    byte storedState;

    Range(long firstOffset, long lastOffset) {
      this.firstOffset = firstOffset;
      this.lastOffset = lastOffset;
    }

    long countOffsets() {
      return lastOffset - firstOffset + 1;
    }
  }

  private final NavigableMap<Long, Range> ranges = new TreeMap<>();
  private final Map<State, Long> offsetCountsByState = new EnumMap<>(State.class);
  private final Supplier<SharePolicy> policies;
  private List<StateBatch> changes = new ArrayList<>();
  private List<DeadLetter> deadLetters = new ArrayList<>();
  private long startOffset;
  private long endOffset;

  /** {@code stored} is sorted and disjoint. */
  InFlightRecords(Supplier<SharePolicy> policies, long startOffset, List<StateBatch> stored) {
    this.policies = policies;
    this.startOffset = startOffset;
    endOffset = startOffset;
    for (StateBatch batch : stored) {
      for (Range range : splitRanges(batch.firstOffset(), batch.lastOffset())) {
        range.deliveryCount = batch.deliveryCount();
        range.storedState = batch.deliveryState();
        range.wasAbandoned = true;
        switch (batch.deliveryState()) {
          case StateBatch.ACKNOWLEDGED, StateBatch.ARCHIVED -> setState(range, State.COMPLETE);
          case StateBatch.ARCHIVING -> addDeadLetter(range, null);
          default -> {}
        }
      }
    }
    removeCompletePrefix();
  }

  long getStartOffset() {
    return startOffset;
  }

  /** Returns the offset from which no record has been delivered or skipped. */
  long getEndOffset() {
    return endOffset;
  }

  int getCompleteCount() {
    return (int) Math.min(Integer.MAX_VALUE, countOffsets(State.COMPLETE));
  }

  int getRangeCount() {
    return ranges.size();
  }

  /** Returns whether no record is locked or waits for the dead-letter topic. */
  boolean isIdle() {
    return countLocks() == 0;
  }

  long countFreeLocks() {
    return policies.get().maxLockCount() - countLocks();
  }

  boolean hasChanges() {
    return !changes.isEmpty();
  }

  List<StateBatch> takeChanges() {
    List<StateBatch> taken = changes;
    changes = new ArrayList<>();
    return taken;
  }

  List<DeadLetter> takeDeadLetters() {
    List<DeadLetter> taken = deadLetters;
    deadLetters = new ArrayList<>();
    return taken;
  }

  /**
   * Returns the lowest offset that can be acquired, or -1 at a limit. Complete offsets hold no
   * lock, so one slow member does not stop the others. Released offsets go first, which bounds the
   * ranges.
   */
  long findAvailableOffset() {
    if (countFreeLocks() <= 0) {
      return -1;
    }
    if (countOffsets(State.AVAILABLE) > 0) {
      return getFirstAvailableRange().firstOffset;
    }
    return endOffset - startOffset < MAX_SPAN ? endOffset : -1;
  }

  /** Returns whether the next record that can be acquired must be its member's only delivery. */
  boolean needsIsolation() {
    return countOffsets(State.AVAILABLE) > 0
        && countFreeLocks() > 0
        && needsIsolation(getFirstAvailableRange());
  }

  private boolean needsIsolation(Range range) {
    return range.wasAbandoned && isSuspect(range);
  }

  /**
   * A record that was abandoned or released repeatedly may crash its consumer, so ever fewer share
   * its fate.
   */
  private boolean isSuspect(Range range) {
    return (range.wasAbandoned || range.deliveryCount > 1)
        && range.deliveryCount >= Math.ceilDiv(policies.get().deliveryLimit(), 2);
  }

  private Range getFirstAvailableRange() {
    return ranges.values().stream()
        .filter(range -> range.state == State.AVAILABLE)
        .findFirst()
        .orElseThrow();
  }

  boolean hasLocksOf(String memberId) {
    return ranges.values().stream()
        .anyMatch(range -> range.state == State.ACQUIRED && range.memberId.equals(memberId));
  }

  /** Locks available offsets of one batch, as far as {@code acquisition} has room. */
  void acquireRange(
      long firstOffset, long lastOffset, Acquisition acquisition, List<AcquiredRecords> acquired) {
    SharePolicy policy = policies.get();
    for (Range range : splitRanges(firstOffset, lastOffset)) {
      if (range.state != State.AVAILABLE) {
        continue;
      }
      boolean isSuspect = isSuspect(range);
      boolean needsIsolation = needsIsolation(range);
      if (needsIsolation && !acquisition.allowsIsolation()) {
        return;
      }
      long maxCount = acquisition.getMaxCount(policy.maxLockCount() - countLocks(), isSuspect);
      if (isSuspect) {
        maxCount =
            Math.min(
                maxCount,
                range.deliveryCount + 1 >= policy.deliveryLimit()
                    ? 1
                    : Math.ceilDiv(range.countOffsets(), 2));
      }
      if (maxCount <= 0) {
        return;
      }
      if (maxCount < range.countOffsets()) {
        splitAt(range.firstOffset + maxCount);
      }
      setState(range, State.ACQUIRED);
      range.deliveryCount++;
      range.memberId = acquisition.getMemberId();
      range.deadlineMs = acquisition.getTimeMs() + policy.lockDurationMs();
      acquisition.addRecords(range.countOffsets(), isSuspect, needsIsolation);
      boolean extendsLast =
          !acquired.isEmpty()
              && acquired.getLast().lastOffset() + 1 == range.firstOffset
              && acquired.getLast().deliveryCount() == range.deliveryCount;
      acquired.add(
          new AcquiredRecords(
              extendsLast ? acquired.removeLast().firstOffset() : range.firstOffset,
              range.lastOffset,
              range.deliveryCount));
      mergeWithPrevious(range);
    }
  }

  /** Archives the available offsets in a range that has no record to deliver. */
  void skipRange(long firstOffset, long lastOffset) {
    for (Range range : splitRanges(firstOffset, lastOffset)) {
      if (range.state == State.AVAILABLE) {
        completeRange(range, StateBatch.ARCHIVED);
      }
    }
    removeCompletePrefix();
  }

  /** Applies all of {@code batches}, which are valid and ascending, or throws and applies none. */
  void applyAcknowledgements(String memberId, List<AcknowledgementBatch> batches, long nowMs) {
    batches.forEach(batch -> requireLocks(memberId, batch));
    for (AcknowledgementBatch batch : batches) {
      byte[] types = batch.types();
      for (int startIndex = 0, endIndex = 1; startIndex < types.length; endIndex++) {
        if (endIndex == types.length || types[endIndex] != types[startIndex]) {
          long lastOffset =
              endIndex == types.length ? batch.lastOffset() : batch.firstOffset() + endIndex - 1;
          for (Range range : splitRanges(batch.firstOffset() + startIndex, lastOffset)) {
            applyType(range, types[startIndex], nowMs);
          }
          startIndex = endIndex;
        }
      }
    }
    removeCompletePrefix();
  }

  boolean holdsAllLocks(String memberId, List<AcknowledgementBatch> batches) {
    return batches.stream().allMatch(batch -> holdsLocks(memberId, batch));
  }

  private boolean holdsLocks(String memberId, AcknowledgementBatch batch) {
    return batch.firstOffset() >= startOffset
        && batch.lastOffset() < endOffset
        && ranges
            .subMap(
                requireNonNull(ranges.floorKey(batch.firstOffset())),
                true,
                batch.lastOffset(),
                true)
            .values()
            .stream()
            .allMatch(range -> range.state == State.ACQUIRED && range.memberId.equals(memberId));
  }

  /**
   * An offset below the start offset is refused too, since another member may have completed it.
   */
  private void requireLocks(String memberId, AcknowledgementBatch batch) {
    if (!holdsLocks(memberId, batch)) {
      throw new ApiException(
          ErrorCode.INVALID_RECORD_STATE,
          "The member does not hold the locks of all offsets from %d to %d."
              .formatted(batch.firstOffset(), batch.lastOffset()));
    }
    for (byte type : batch.types()) {
      if (type == AcknowledgementBatch.RENEW && !policies.get().allowsRenewal()) {
        throw new ApiException(
            ErrorCode.INVALID_RECORD_STATE,
            "Renewing acquisition locks is not enabled for the group.");
      }
    }
  }

  private void applyType(Range range, byte type, long nowMs) {
    switch (type) {
      case AcknowledgementBatch.ACCEPT -> completeRange(range, StateBatch.ACKNOWLEDGED);
      case AcknowledgementBatch.RELEASE -> releaseRange(range);
      case AcknowledgementBatch.REJECT -> rejectRange(range, DeadLetter.REJECTED);
      case AcknowledgementBatch.RENEW -> range.deadlineMs = nowMs + policies.get().lockDurationMs();
      default -> completeRange(range, StateBatch.ARCHIVED);
    }
  }

  void releaseLocksOf(String memberId) {
    releaseLocks(range -> range.memberId.equals(memberId));
  }

  void expireLocks(long nowMs) {
    releaseLocks(range -> range.deadlineMs <= nowMs);
  }

  /** Returns the earliest expiry of a lock, or {@link Long#MAX_VALUE}. */
  long findNextDeadlineMs() {
    return ranges.values().stream()
        .filter(range -> range.state == State.ACQUIRED)
        .mapToLong(range -> range.deadlineMs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void completeDeadLetter(DeadLetter letter) {
    splitRanges(letter.firstOffset(), letter.lastOffset())
        .forEach(range -> completeRange(range, StateBatch.ARCHIVED));
    removeCompletePrefix();
  }

  private void releaseLocks(Predicate<Range> isReleased) {
    ranges.values().stream()
        .filter(range -> range.state == State.ACQUIRED && isReleased.test(range))
        .toList()
        .forEach(range -> {
          range.wasAbandoned = true;
          releaseRange(range);
        });
    removeCompletePrefix();
  }

  private void releaseRange(Range range) {
    if (range.deliveryCount >= policies.get().deliveryLimit()) {
      rejectRange(range, DeadLetter.EXHAUSTED);
    } else {
      setState(range, State.AVAILABLE);
      recordChange(range, StateBatch.AVAILABLE);
    }
  }

  private void rejectRange(Range range, String reason) {
    if (policies.get().deadLetterTopic().isEmpty()) {
      completeRange(range, StateBatch.ARCHIVED);
    } else {
      addDeadLetter(range, reason);
      recordChange(range, StateBatch.ARCHIVING);
    }
  }

  private void addDeadLetter(Range range, @Nullable String reason) {
    setState(range, State.ARCHIVING);
    deadLetters.add(
        new DeadLetter(range.firstOffset, range.lastOffset, range.deliveryCount, reason));
  }

  /**
   * Records the change for all adjacent complete offsets, with their highest delivery count and
   * state. That supersedes their stored batches, so those are no more than the ranges.
   */
  private void completeRange(Range range, byte storedState) {
    setState(range, State.COMPLETE);
    range.storedState = storedState;
    Range merged = range;
    for (Range previous : ranges.headMap(range.firstOffset, false).descendingMap().values()) {
      if (previous.state != State.COMPLETE) {
        break;
      }
      merged = previous;
    }
    for (Range next = ranges.get(merged.lastOffset + 1);
        next != null && next.state == State.COMPLETE;
        next = ranges.get(merged.lastOffset + 1)) {
      merged.lastOffset = next.lastOffset;
      merged.deliveryCount = (short) Math.max(merged.deliveryCount, next.deliveryCount);
      merged.storedState = (byte) Math.max(merged.storedState, next.storedState);
      ranges.remove(next.firstOffset);
    }
    recordChange(merged, merged.storedState);
  }

  private void recordChange(Range range, byte storedState) {
    changes.add(
        new StateBatch(range.firstOffset, range.lastOffset, storedState, range.deliveryCount));
  }

  /** Merges locks that were taken together. */
  private void mergeWithPrevious(Range range) {
    Map.Entry<Long, Range> entry = ranges.lowerEntry(range.firstOffset);
    Range previous = entry == null ? null : entry.getValue();
    if (previous != null
        && previous.state == State.ACQUIRED
        && previous.memberId.equals(range.memberId)
        && previous.wasAbandoned == range.wasAbandoned
        && previous.deadlineMs == range.deadlineMs
        && previous.deliveryCount == range.deliveryCount) {
      previous.lastOffset = range.lastOffset;
      ranges.remove(range.firstOffset);
    }
  }

  private void removeCompletePrefix() {
    while (!ranges.isEmpty() && ranges.firstEntry().getValue().state == State.COMPLETE) {
      Range range = ranges.pollFirstEntry().getValue();
      addOffsets(State.COMPLETE, -range.countOffsets());
      startOffset = range.lastOffset + 1;
    }
  }

  /** Returns the ranges that exactly cover the given offsets from the start offset on. */
  private List<Range> splitRanges(long firstOffset, long lastOffset) {
    if (lastOffset < Math.max(firstOffset, startOffset)) {
      return List.of();
    }
    if (lastOffset >= endOffset) {
      ranges.put(endOffset, new Range(endOffset, lastOffset));
      addOffsets(State.AVAILABLE, lastOffset + 1 - endOffset);
      endOffset = lastOffset + 1;
    }
    splitAt(firstOffset);
    splitAt(lastOffset + 1);
    return List.copyOf(ranges.subMap(firstOffset, true, lastOffset, true).values());
  }

  private void splitAt(long offset) {
    Map.Entry<Long, Range> entry = ranges.lowerEntry(offset);
    if (entry != null && entry.getValue().lastOffset >= offset) {
      Range head = entry.getValue();
      var tail = new Range(offset, head.lastOffset);
      tail.state = head.state;
      tail.deliveryCount = head.deliveryCount;
      tail.storedState = head.storedState;
      tail.wasAbandoned = head.wasAbandoned;
      tail.memberId = head.memberId;
      tail.deadlineMs = head.deadlineMs;
      head.lastOffset = offset - 1;
      ranges.put(offset, tail);
    }
  }

  private void setState(Range range, State state) {
    addOffsets(range.state, -range.countOffsets());
    addOffsets(state, range.countOffsets());
    range.state = state;
  }

  private long countLocks() {
    return countOffsets(State.ACQUIRED) + countOffsets(State.ARCHIVING);
  }

  private long countOffsets(State state) {
    return offsetCountsByState.getOrDefault(state, 0L);
  }

  private void addOffsets(State state, long count) {
    offsetCountsByState.merge(state, count, Long::sum);
  }
}
