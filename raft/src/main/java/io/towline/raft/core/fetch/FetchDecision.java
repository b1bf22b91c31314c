package io.towline.raft.core.fetch;

import io.towline.protocol.message.fetch.FetchResponse;

/** What to do with a Fetch request in one state. */
public sealed interface FetchDecision {
  /** Returns whether the sender's log is a prefix of the leader's, so that it shows progress. */
  boolean isValid();

  /** Waits for the next state, or for the request's deadline. */
  record Park(boolean isValid) implements FetchDecision {}

  /** Sends a response without records. */
  record Reply(FetchResponse response, boolean isValid) implements FetchDecision {}

  /** Sends records from the fetch offset up to at most {@code toOffset}. */
  record Serve(long toOffset) implements FetchDecision {
    @Override
    public boolean isValid() {
      return true;
    }
  }
}
