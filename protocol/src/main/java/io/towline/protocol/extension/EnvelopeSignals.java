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

/** What Towline nodes add to an Envelope that has an {@link EpochFence}, and to its response. */
public final class EnvelopeSignals {
  private static final int CORRELATION_ID_POSITION = 4;
  private static final byte FINAL_REFUSAL = 1;
  private static final byte CONFLICT_REFUSAL = 2;

  private EnvelopeSignals() {}

  /**
   * Replaces the correlation id inside {@code request} with the low 32 bits of {@code endOffset},
   * which the broker's metadata had before it confirmed that the client is connected.
   */
  public static void writeBrokerOffset(EnvelopeRequest request, long endOffset) {
    ByteBuffer.wrap(request.requestData()).putInt(CORRELATION_ID_POSITION, (int) endOffset);
  }

  /**
   * Returns the offset of {@link #writeBrokerOffset}.
   *
   * @param nearbyOffset any offset within 2^31 of the result
   */
  public static long readBrokerOffset(int correlationId, long nearbyOffset) {
    return restoreOffset(correlationId, nearbyOffset);
  }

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
    return responseId == requestId
        ? OptionalLong.empty()
        : OptionalLong.of(restoreOffset(responseId, nearbyOffset));
  }

  /**
   * Returns a NOT_CONTROLLER which states that no record of the request commits. Stock also refuses
   * a request whose records it has appended, and sends null data. Only for a Towline broker.
   */
  public static EnvelopeResponse createFinalRefusal() {
    return createRefusal(FINAL_REFUSAL);
  }

  /** Returns whether {@code response} is from {@link #createFinalRefusal}. */
  public static boolean isFinalRefusal(Response response) {
    return isRefusal(response, FINAL_REFUSAL);
  }

  /**
   * Returns a NOT_CONTROLLER which states that the request has not executed, because a conflicting
   * change arrived after its {@link #writeBrokerOffset offset}.
   */
  public static EnvelopeResponse createConflictRefusal() {
    return createRefusal(CONFLICT_REFUSAL);
  }

  /** Returns whether {@code response} is from {@link #createConflictRefusal}. */
  public static boolean isConflictRefusal(Response response) {
    return isRefusal(response, CONFLICT_REFUSAL);
  }

  private static long restoreOffset(int lowBits, long nearbyOffset) {
    int distance = lowBits - (int) nearbyOffset;
    return nearbyOffset + distance;
  }

  private static EnvelopeResponse createRefusal(byte reason) {
    return new EnvelopeResponse(new byte[] {reason}, ErrorCode.NOT_CONTROLLER.code());
  }

  private static boolean isRefusal(Response response, byte reason) {
    return response instanceof EnvelopeResponse envelope
        && envelope.isNotController()
        && Arrays.equals(envelope.responseData(), new byte[] {reason});
  }
}
