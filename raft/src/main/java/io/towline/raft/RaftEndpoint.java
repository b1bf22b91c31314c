package io.towline.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The address of one named listener. */
public record RaftEndpoint(String listenerName, String host, int port) {
  /** Returns the element of {@code endpoints} that is named {@code listenerName}, or null. */
  public static @Nullable RaftEndpoint find(List<RaftEndpoint> endpoints, String listenerName) {
    for (RaftEndpoint endpoint : endpoints) {
      if (endpoint.listenerName.equalsIgnoreCase(listenerName)) {
        return endpoint;
      }
    }
    return null;
  }
}
