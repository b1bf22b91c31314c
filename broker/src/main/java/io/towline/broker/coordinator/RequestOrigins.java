package io.towline.broker.coordinator;

import io.netty.util.AttributeKey;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
import io.towline.network.Connection;
import io.towline.network.Exchange;

/** Describes a request's connection to a coordinator's {@link RequestOrder}. */
public final class RequestOrigins {
  private static final AttributeKey<SenderConnection> CONNECTION =
      AttributeKey.valueOf(RequestOrigins.class, "connection");

  private RequestOrigins() {}

  /** Must be called by the handler of {@code exchange}. */
  public static RequestOrder.Origin createOrigin(Exchange<?, ?> exchange, Object sender) {
    Connection connection = exchange.connection();
    return new RequestOrder.Origin(
        sender,
        connection.getOrCreateAttribute(
            CONNECTION, () -> new SenderConnection(connection.getOpenTimeMs(), connection::close)),
        exchange.api());
  }
}
