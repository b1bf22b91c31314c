package io.towline.plugins.authorization;

import static java.util.Objects.requireNonNullElse;

import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.plugins.KafkaTypes;
import java.net.InetAddress;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** What an authorizer learns about a request. It does not refer to the request's content. */
record RequestInfo(
    Caller caller,
    String listenerName,
    SecurityProtocol securityProtocol,
    int requestType,
    int requestVersion,
    String clientId,
    int correlationId)
    implements AuthorizableRequestContext {
  static RequestInfo describeRequest(Exchange<?, ?> exchange) {
    return new RequestInfo(
        exchange.caller(),
        exchange.listenerName(),
        KafkaTypes.toProtocol(exchange.listener()),
        exchange.api().id(),
        exchange.version(),
        requireNonNullElse(exchange.clientId(), ""),
        exchange.correlationId());
  }

  @Override
  public KafkaPrincipal principal() {
    return KafkaTypes.toPrincipal(caller);
  }

  @Override
  public InetAddress clientAddress() {
    return caller.address();
  }
}
