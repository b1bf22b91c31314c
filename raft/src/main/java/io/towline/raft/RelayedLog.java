package io.towline.raft;

import io.towline.network.Exchange;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;

/** The metadata log of a broker as a node of the relay tree. Thread-safe, and nothing blocks. */
public interface RelayedLog {
  void setFetchSources(FetchSources sources);

  /** Answers another broker's request for committed records, which the caller has authorized. */
  void handleRelayFetch(Exchange<FetchRequest, FetchResponse> exchange);
}
