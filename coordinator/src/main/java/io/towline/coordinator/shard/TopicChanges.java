package io.towline.coordinator.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The recent metadata changes that can change what a subscription pattern matches. */
public final class TopicChanges {
  private static final int MAX_CREATION_COUNT = 1_000;

  private record Creation(long endOffset, String name) {}

  private final Deque<Creation> creations = new ArrayDeque<>();

  /** A match below this metadata offset has missed a change that is not in {@code creations}. */
  private long startOffset;

  private long recordedOffset;

  TopicChanges(long startOffset) {
    this.startOffset = startOffset;
    recordedOffset = startOffset;
  }

  /** Returns the metadata offset up to which changes are recorded. The image can be later. */
  public long getRecordedOffset() {
    return recordedOffset;
  }

  /** Records the changes of the image with {@code endOffset}. */
  public void recordImage(long endOffset, List<String> createdNames, boolean hasAclChange) {
    recordedOffset = Math.max(recordedOffset, endOffset);
    if (hasAclChange) {
      startOffset = Math.max(startOffset, endOffset);
    }
    for (String name : createdNames) {
      creations.add(new Creation(endOffset, name));
      if (creations.size() > MAX_CREATION_COUNT) {
        startOffset = Math.max(startOffset, creations.removeFirst().endOffset);
      }
    }
  }

  /**
   * Returns the topics created after {@code endOffset}, or nothing if all must be matched again.
   */
  public Optional<List<String>> findCreatedNames(long endOffset) {
    return endOffset < startOffset
        ? Optional.empty()
        : Optional.of(
            creations.stream()
                .filter(creation -> creation.endOffset > endOffset)
                .map(Creation::name)
                .toList());
  }
}
