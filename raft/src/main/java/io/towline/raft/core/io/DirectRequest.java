package io.towline.raft.core.io;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that does not come from a socket, and whose response goes to {@code responder}. */
public record DirectRequest(
    Request<?> request,
    short version,
    String listenerName,
    @Nullable Object connection,
    boolean isFromClient,
    Consumer<Response> responder)
    implements InboundRequest {
  /** Creates a request of this process. */
  public DirectRequest(
      Request<?> request, short version, String listenerName, Consumer<Response> responder) {
    this(request, version, listenerName, null, false, responder);
  }

  @Override
  public void sendResponse(Response response) {
    responder.accept(response);
  }
}
