package io.towline.network.sasl;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;

/** A failed authentication. The message is for the local log and holds no secret. */
public final class SaslFailure extends ApiException {
  public SaslFailure(String reason) {
    super(ErrorCode.SASL_AUTHENTICATION_FAILED, reason);
  }
}
