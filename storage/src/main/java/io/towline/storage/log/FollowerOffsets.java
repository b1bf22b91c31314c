package io.towline.storage.log;

/**
 * How far the followers of a leader's log have read, which limits its compaction.
 *
 * @param replicatedOffset the lowest end offset of all followers. One that finds records removed
 *     after its end copies the whole log again
 * @param copiedOffset the lowest end offset of the followers that are making such a copy. They
 *     still need every tombstone from there on
 */
public record FollowerOffsets(long replicatedOffset, long copiedOffset) {
  public static final FollowerOffsets NONE = new FollowerOffsets(Long.MAX_VALUE, Long.MAX_VALUE);
}
