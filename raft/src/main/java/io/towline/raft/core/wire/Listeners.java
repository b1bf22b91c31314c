package io.towline.raft.core.wire;

import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.core.model.Endpoint;
import java.util.List;

/** Converts between endpoints and their form in quorum messages. */
public final class Listeners {
  private Listeners() {}

  public static List<Listener> toListeners(List<Endpoint> endpoints) {
    return endpoints.stream().map(e -> new Listener(e.listenerName(), e.host(), e.port())).toList();
  }

  public static List<Endpoint> toEndpoints(List<Listener> listeners) {
    return listeners.stream().map(l -> new Endpoint(l.name(), l.host(), l.port())).toList();
  }
}
