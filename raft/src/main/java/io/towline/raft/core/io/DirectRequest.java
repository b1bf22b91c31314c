package io.towline.raft.core.io;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.function.Consumer;

/** A request that does not come from a socket, and whose response goes to {@code responder}. */
public record DirectRequest(
    Request<?> request, short version, String listenerName, Consumer<Response> responder)
    implements InboundRequest {
  @Override
  public void sendResponse(Response response) {
    responder.accept(response);
  }
}
