package io.towline.protocol.extension;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;

/** What a controller adds to its response to an Envelope that has an {@link EpochFence}. */
public final class EnvelopeSignals {
  private EnvelopeSignals() {}

  /**
   * Replaces the correlation id of {@code responseFrame} with the low 32 bits of {@code endOffset}.
   * Only a Towline broker, which discards that header, may receive the result.
   */
  public static void writeCommitOffset(byte[] responseFrame, long endOffset) {
    ByteBuffer.wrap(responseFrame).putInt((int) endOffset);
  }

  /**
   * Returns the offset of {@link #writeCommitOffset}, or nothing if the controller has echoed the
   * correlation id of {@code request}, as stock does.
   *
   * @param nearbyOffset any offset within 2^31 of the result
   */
  public static OptionalLong readCommitOffset(
      EnvelopeRequest request, byte[] responseFrame, long nearbyOffset) {
    int requestId =
        RequestHeader.read(new WireReader(ByteBuffer.wrap(request.requestData()))).correlationId();
    int responseId = ByteBuffer.wrap(responseFrame).getInt();
    int distance = responseId - (int) nearbyOffset;
    return responseId == requestId
        ? OptionalLong.empty()
        : OptionalLong.of(nearbyOffset + distance);
  }

  /**
   * Returns a NOT_CONTROLLER which states that no record of the request commits. Stock also refuses
   * a request whose records it has appended, and sends null data. Only for a Towline broker.
   */
  public static EnvelopeResponse createFinalRefusal() {
    return new EnvelopeResponse(new byte[] {1}, ErrorCode.NOT_CONTROLLER.code());
  }

  /** Returns whether {@code response} is from {@link #createFinalRefusal}. */
  public static boolean isFinalRefusal(Response response) {
    return response instanceof EnvelopeResponse envelope
        && envelope.isNotController()
        && Arrays.equals(envelope.responseData(), createFinalRefusal().responseData());
  }
}
