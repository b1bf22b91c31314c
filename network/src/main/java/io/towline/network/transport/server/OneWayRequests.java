package io.towline.network.transport.server;

import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Codec;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.WireReader;
import io.towline.protocol.message.data.ProduceRequest;
import java.nio.ByteBuffer;

/** Recognizes Produce with {@code acks=0}, the only request without a response. */
final class OneWayRequests {
  private static final Codec<ProduceRequest> CODEC =
      Api.forRequestType(ProduceRequest.class).requestCodec();

  private OneWayRequests() {}

  static boolean isOneWay(Request<?> request) {
    return request instanceof ProduceRequest produce && produce.acks() == 0;
  }

  /** Reads only the fields of {@code frame} up to {@code acks}, and does not consume it. */
  static boolean isOneWayFrame(ByteBuffer frame) {
    try {
      var reader = new WireReader(frame.duplicate());
      RequestHeader header = RequestHeader.read(reader);
      if (header.apiKey() != ApiKey.PRODUCE.id() || !CODEC.supportsVersion(header.apiVersion())) {
        return false;
      }
      boolean isCompact = CODEC.isFlexible(header.apiVersion());
      if (!reader.skipNullString(isCompact)) {
        var _ = reader.readString(isCompact); // transactionalId
      }
      return reader.readShort() == 0;
    } catch (MalformedInputException _) {
      return false;
    }
  }
}
