package io.towline.broker.share;

/** What one ShareFetch response may still acquire, in all its partitions. */
final class Acquisition {
  private final String memberId;
  private final long timeMs;
  private final boolean splitsBatches;
  private long remainingCount;
  private long remainingBytes;
  private boolean hasRecords;

  /** Unless {@code splitsBatches}, the last batch may exceed {@code maxCount}. */
  Acquisition(String memberId, long timeMs, int maxCount, int maxBytes, boolean splitsBatches) {
    this.memberId = memberId;
    this.timeMs = timeMs;
    this.splitsBatches = splitsBatches;
    remainingCount = maxCount;
    remainingBytes = maxBytes;
  }

  String getMemberId() {
    return memberId;
  }

  long getTimeMs() {
    return timeMs;
  }

  boolean hasRecords() {
    return hasRecords;
  }

  boolean isFull() {
    return remainingCount <= 0 || remainingBytes <= 0;
  }

  /** The first batch is exempt from the size limit, so that the member makes progress. */
  boolean hasCapacityFor(int sizeBytes) {
    return !isFull() && (!hasRecords || sizeBytes <= remainingBytes);
  }

  void addBytes(int sizeBytes) {
    remainingBytes -= sizeBytes;
  }

  /** Returns how many records of a range it takes. Suspect records are delivered by themselves. */
  long getMaxCount(long freeLockCount, boolean isSuspect) {
    if (isSuspect && hasRecords) {
      remainingCount = 0;
    }
    long maxCount = Math.min(remainingCount, freeLockCount);
    return splitsBatches || maxCount <= 0 ? maxCount : Long.MAX_VALUE;
  }

  void addRecords(long count, boolean isSuspect) {
    hasRecords = true;
    remainingCount = isSuspect ? 0 : remainingCount - count;
  }
}
