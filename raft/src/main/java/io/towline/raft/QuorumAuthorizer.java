package io.towline.raft;

import io.towline.network.Exchange;

/** Decides whether a request may perform an operation on the cluster resource. */
@FunctionalInterface
public interface QuorumAuthorizer {
  /** The ACL operations that quorum APIs need. */
  enum Operation {
    DESCRIBE,
    ALTER,
    CLUSTER_ACTION
  }

  /** Runs on the connection's event loop for every request, so it must not block. */
  boolean isAllowed(Exchange<?, ?> exchange, Operation operation);
}
