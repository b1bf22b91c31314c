package io.towline.storage.disk;

/** How many files and directories a file system can hold, and how many more it can create. */
public record InodeCounts(long totalCount, long freeCount) {
  /** For a file system that has no fixed limit, or reports none. */
  public static final InodeCounts UNKNOWN = new InodeCounts(0, 0);
}
