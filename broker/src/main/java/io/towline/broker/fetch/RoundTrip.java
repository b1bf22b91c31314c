package io.towline.broker.fetch;

import org.jspecify.annotations.Nullable;

/**
 * A wait for one response of a session and the request that follows it. The session epoch proves
 * that order, since a fetcher raises it only on a response. The session's lock guards this.
 */
final class RoundTrip {
  private @Nullable Runnable callback;
  private boolean needsResponse;

  void start(Runnable newCallback) {
    callback = newCallback;
    needsResponse = true;
  }

  /** Whether the current poll must end at once. */
  boolean needsResponse() {
    return needsResponse;
  }

  void handleResponse() {
    needsResponse = false;
  }

  void handleRequest() {
    if (!needsResponse) {
      finish();
    }
  }

  void finish() {
    if (callback != null) {
      callback.run();
      callback = null;
    }
  }
}
