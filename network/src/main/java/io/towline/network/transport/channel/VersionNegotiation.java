package io.towline.network.transport.channel;

import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.nio.ByteBuffer;
import java.util.List;

/** The parts of ApiVersions that belong to a connection rather than to a node's features. */
public final class VersionNegotiation {

  private static final Api<ApiVersionsRequest, ApiVersionsResponse> API =
      Api.forRequestType(ApiVersionsRequest.class);
  private static final short FALLBACK_VERSION = 0;

  private VersionNegotiation() {}

  /** Answers a version that is too new in the one layout that every client can read. */
  public static void writeUnsupportedVersion(WireWriter writer, int correlationId) {
    var range =
        new ApiVersionsResponse.ApiVersion(API.key().id(), API.minVersion(), API.maxVersion());
    var response =
        new ApiVersionsResponse(
            ErrorCode.UNSUPPORTED_VERSION.code(),
            List.of(range),
            0,
            List.of(),
            -1,
            List.of(),
            false);
    API.writeResponse(writer, FALLBACK_VERSION, correlationId, response);
  }

  /** Returns the version in which {@code frame} answers an ApiVersions request. */
  public static short getResponseVersion(ByteBuffer frame, short requestVersion) {
    boolean isRefusal =
        frame.limit() >= Integer.BYTES + Short.BYTES
            && frame.getShort(Integer.BYTES) == ErrorCode.UNSUPPORTED_VERSION.code();
    return isRefusal ? FALLBACK_VERSION : requestVersion;
  }
}
