package io.towline.broker.quota;

/** The state of one connection's fetches under a quota. They run one at a time, on any thread. */
final class QuotaFetcher {
  /** Whether the previous Fetch met a debt. */
  volatile boolean wasRefused;

  /** The latest allowance of the current Fetch, or -1 while it has none. */
  volatile int allowanceBytes = -1;

  /** Whether the connection has closed. */
  volatile boolean isClosed;
}
