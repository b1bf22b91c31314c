package io.towline.raft.core.io;

import io.towline.protocol.Request;
import io.towline.protocol.Response;

/** A received quorum request. The core calls {@link #sendResponse} exactly once. */
public interface InboundRequest {
  Request<?> request();

  short version();

  String listenerName();

  void sendResponse(Response response);
}
