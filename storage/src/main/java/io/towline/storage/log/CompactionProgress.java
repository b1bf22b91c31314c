package io.towline.storage.log;

/**
 * How far a log is compacted.
 *
 * @param cleanOffset each key occurs at most once below this offset
 * @param tombstoneOffset the tombstones below this offset were compacted by {@code
 *     tombstoneTimeMs}; 0 if there are none
 */
public record CompactionProgress(long cleanOffset, long tombstoneOffset, long tombstoneTimeMs) {
  public static final CompactionProgress NONE = new CompactionProgress(0, 0, 0);

  public CompactionProgress truncate(long endOffset) {
    return new CompactionProgress(
        Math.min(cleanOffset, endOffset), Math.min(tombstoneOffset, endOffset), tombstoneTimeMs);
  }
}
