package io.towline.broker.partition;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;

/** A batch starts after its producer's next sequence. */
public final class SequenceGapException extends ApiException {
  private static final long serialVersionUID = 1;

  SequenceGapException(String message) {
    super(ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER, message);
  }
}
