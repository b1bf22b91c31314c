package io.towline.broker.coordinator;

import io.netty.util.AttributeKey;
import io.towline.broker.client.ClientRecognition;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.ApiKey;

/**
 * Describes a request's connection and client to a coordinator's {@link RequestOrder}.
 * journal/decisions/coordinators/delayed-requests.md lists what each client does.
 */
public final class RequestOrigins {
  private static final AttributeKey<SenderConnection> CONNECTION =
      AttributeKey.valueOf(RequestOrigins.class, "connection");

  private RequestOrigins() {}

  /** Must be called by the handler of {@code exchange}. */
  public static RequestOrder.Origin createOrigin(Exchange<?, ?> exchange, Object sender) {
    Connection connection = exchange.connection();
    int firstCorrelationId =
        ClientRecognition.findFirstCorrelationId(connection)
            .orElse(SenderConnection.NO_CORRELATION_ID);
    SenderConnection senderConnection =
        connection.getOrCreateAttribute(
            CONNECTION,
            () ->
                new SenderConnection(
                    connection.getOpenTimeMs(),
                    firstCorrelationId,
                    connection::isOpen,
                    connection::close));
    if (ClientRecognition.pipelinesCommits(connection) && exchange.api() == ApiKey.OFFSET_COMMIT) {
      connection.readAhead(senderConnection::recordPipelining);
    }
    return new RequestOrder.Origin(
        sender,
        senderConnection,
        exchange.api(),
        exchange.correlationId(),
        ClientRecognition.isRetried(exchange),
        ClientRecognition.mayOmitHandshake(exchange));
  }
}
