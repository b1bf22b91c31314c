package io.towline.protocol;

import org.jspecify.annotations.Nullable;

/** The start of a request frame. */
@Schema(minVersion = 1, maxVersion = 2, flexibleSince = 2)
public record RequestHeader(
    short apiKey,
    short apiVersion,
    int correlationId,
    @Field(neverCompact = true) @Nullable String clientId) {

  /** Consumes a header of the version that its API and API version imply; v1 for an unknown API. */
  public static RequestHeader read(WireReader reader) {
    RequestHeader header = RequestHeaderCodec.INSTANCE.read(reader, (short) 1);
    Api<?, ?> api = Api.findById(header.apiKey);
    if (api != null && api.requestCodec().isFlexible(header.apiVersion)) {
      reader.skipTaggedFields();
    }
    return header;
  }
}
