package io.towline.network;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.function.Consumer;

/** The handlers of one listener. ApiVersions advertises exactly the registered APIs. */
public interface ApiRegistry {
  /**
   * Routes requests of {@code requestType} to {@code handler}, which runs on the connection's event
   * loop and must not block.
   */
  <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler);
}
