package io.towline.plugins;

import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/** Converts between Towline's values and Kafka's. */
public final class KafkaTypes {
  private KafkaTypes() {}

  public static KafkaPrincipal toPrincipal(Caller caller) {
    Principal principal = caller.principal();
    return caller.builtPrincipal() != null
        ? (KafkaPrincipal) caller.builtPrincipal().original()
        : new KafkaPrincipal(principal.type(), principal.name(), principal.tokenAuthenticated());
  }

  public static SecurityProtocol toProtocol(Endpoint listener) {
    return SecurityProtocol.forId(listener.protocol().id());
  }

  /** Returns the error with which a request fails after a plug-in's {@code failure}. */
  public static ApiException toApiException(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof TimeoutException) {
      return new ApiException(ErrorCode.REQUEST_TIMED_OUT, String.valueOf(cause.getMessage()));
    }
    ErrorCode error = ErrorCode.forCode(Errors.forException(cause).code());
    // As on stock, the client does not see the message of an unexpected exception.
    return error == ErrorCode.UNKNOWN_SERVER_ERROR || cause.getMessage() == null
        ? new ApiException(error)
        : new ApiException(error, "%.4000s".formatted(cause.getMessage()));
  }
}
