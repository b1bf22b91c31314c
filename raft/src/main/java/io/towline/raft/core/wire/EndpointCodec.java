package io.towline.raft.core.wire;

import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.RaftEndpoint;
import java.util.List;

/** Converts between endpoints and their form in quorum messages. */
public final class EndpointCodec {
  private EndpointCodec() {}

  public static List<Listener> toListeners(List<RaftEndpoint> endpoints) {
    return endpoints.stream().map(e -> new Listener(e.listenerName(), e.host(), e.port())).toList();
  }

  public static List<RaftEndpoint> toEndpoints(List<Listener> listeners) {
    return listeners.stream().map(l -> new RaftEndpoint(l.name(), l.host(), l.port())).toList();
  }
}
