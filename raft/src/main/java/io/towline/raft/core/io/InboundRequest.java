package io.towline.raft.core.io;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import org.jspecify.annotations.Nullable;

/** A received quorum request. The core calls {@link #sendResponse} exactly once. */
public interface InboundRequest {
  Request<?> request();

  short version();

  String listenerName();

  /** Returns an object that is equal for the requests of one connection, or null if it has none. */
  @Nullable Object connection();

  /** Returns whether the sender is neither this process nor the core of another replica. */
  boolean isFromClient();

  /** Returns false for a DescribeQuorum whose sender does not read the 45 bytes per observer. */
  default boolean needsObservers() {
    return true;
  }

  /** Returns true for a DescribeQuorum whose sender may have no other way to find the leader. */
  default boolean needsVoterAddresses() {
    return false;
  }

  void sendResponse(Response response);
}
