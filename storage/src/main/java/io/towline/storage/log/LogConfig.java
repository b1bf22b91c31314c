package io.towline.storage.log;

/**
 * The sizes of a standalone {@link Log}.
 *
 * @param segmentBytes a segment that would exceed this size is rolled
 * @param segmentMs a segment whose record timestamps would span more than this is rolled
 * @param preallocateBytes the step by which the last segment file is filled ahead of small writes,
 *     so that their sync changes no file metadata; 0 for none
 * @param cacheBytes how much of the flushed tail stays in memory
 */
public record LogConfig(int segmentBytes, long segmentMs, int preallocateBytes, int cacheBytes) {}
