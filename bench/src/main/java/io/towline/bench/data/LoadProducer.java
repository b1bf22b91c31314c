package io.towline.bench.data;

/** One idempotent producer identity with {@code acks=all}. One event loop calls it. */
interface LoadProducer {
  /** Writes the next records of {@code stream}, which was due at {@code dueNanos}. */
  void offer(int stream, int recordCount, long dueNanos);

  /** Offers records unless enough are outstanding, and returns their count. */
  int saturate();

  void close();
}
