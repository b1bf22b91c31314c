package io.towline.raft.core.fetch;

/**
 * The state in memory may belong to a discarded history. The process must halt, and can start
 * again.
 */
public final class RestartRequiredException extends IllegalStateException {
  RestartRequiredException(String message) {
    super(message);
  }
}
