package io.towline.protocol;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The codecs of one API. They are loaded on first use.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public record Api<Q extends Request<R>, R extends Response>(
    ApiKey key, Codec<Q> requestCodec, Codec<R> responseCodec) {

  private static final AtomicReferenceArray<@Nullable Api<?, ?>> LOADED_APIS =
      new AtomicReferenceArray<>(ApiKey.ID_LIMIT);

  /** Returns the API with the wire id {@code id}, or null if it has no schemas. */
  public static @Nullable Api<?, ?> findById(int id) {
    ApiKey key = ApiKey.findById(id);
    if (key == null) {
      return null;
    }
    Api<?, ?> api = LOADED_APIS.get(id);
    if (api == null) {
      api = loadApi(key);
      LOADED_APIS.set(id, api);
    }
    return api;
  }

  public static Api<?, ?> forKey(ApiKey key) {
    Api<?, ?> api = findById(key.id());
    if (api == null) {
      throw new IllegalArgumentException("No request and response schemas have api=" + key);
    }
    return api;
  }

  @SuppressWarnings("unchecked") // The index maps a request class to its own API.
  public static <Q extends Request<R>, R extends Response> Api<Q, R> forRequestType(Class<Q> type) {
    return (Api<Q, R>) forKey(getKey(type));
  }

  @SuppressWarnings("unchecked") // The codec is only ever given requests of this class.
  public static <R extends Response> Api<Request<R>, R> forRequest(Request<R> request) {
    return (Api<Request<R>, R>) forKey(getKey(request.getClass()));
  }

  public short minVersion() {
    return requestCodec.minVersion();
  }

  public short maxVersion() {
    return requestCodec.maxVersion();
  }

  public short getRequestHeaderVersion(short version) {
    return (short) (requestCodec.isFlexible(version) ? 2 : 1);
  }

  public short getResponseHeaderVersion(short version) {
    // A client must be able to parse an ApiVersions response before it knows the server's versions.
    return (short) (key != ApiKey.API_VERSIONS && responseCodec.isFlexible(version) ? 1 : 0);
  }

  /** Writes a request's header and body, without the size prefix. */
  public void writeRequest(
      WireWriter writer, short version, int correlationId, @Nullable String clientId, Q request) {
    var header = new RequestHeader(key.id(), version, correlationId, clientId);
    RequestHeaderCodec.INSTANCE.write(writer, header, getRequestHeaderVersion(version));
    requestCodec.write(writer, request, version);
  }

  public void writeResponseHeader(WireWriter writer, short version, int correlationId) {
    ResponseHeaderCodec.INSTANCE.write(
        writer, new ResponseHeader(correlationId), getResponseHeaderVersion(version));
  }

  /** Writes a response's header and body, without the size prefix. */
  public void writeResponse(WireWriter writer, short version, int correlationId, R response) {
    writeResponseHeader(writer, version, correlationId);
    responseCodec.write(writer, response, version);
  }

  public ResponseHeader readResponseHeader(WireReader reader, short version) {
    return ResponseHeaderCodec.INSTANCE.read(reader, getResponseHeaderVersion(version));
  }

  private static ApiKey getKey(Class<?> requestType) {
    ApiKey key = SchemaIndex.findApiKey(requestType.getName());
    if (key == null) {
      throw new IllegalArgumentException(requestType + " has no @Schema(api) in this module");
    }
    return key;
  }

  @SuppressWarnings("unchecked") // Both codecs have the same key, so their types correspond.
  private static @Nullable Api<?, ?> loadApi(ApiKey key) {
    var requestCodec = (Codec<Request<Response>>) SchemaIndex.findRequestCodec(key);
    var responseCodec = (Codec<Response>) SchemaIndex.findResponseCodec(key);
    return requestCodec == null || responseCodec == null
        ? null
        : new Api<>(key, requestCodec, responseCodec);
  }
}
