package io.towline.simulator.cluster;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.Api;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireWriter;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** Passes messages through their codecs, so that sender and receiver share no buffer. */
final class Messages {
  static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);

  private Messages() {}

  static <R extends Response> Request<R> copyRequest(Request<R> request) {
    return copyRequest(request, Api.forRequest(request).maxVersion());
  }

  static <R extends Response> Request<R> copyRequest(Request<R> request, short version) {
    Api<Request<R>, R> api = Api.forRequest(request);
    return api.requestCodec().decode(api.requestCodec().encode(request, version), version);
  }

  static <R extends Response> R copyResponse(Request<R> request, Response response) {
    return copyResponse(request, response, Api.forRequest(request).maxVersion());
  }

  @SuppressWarnings("unchecked") // A server answers a request with its response type.
  static <R extends Response> R copyResponse(Request<R> request, Response response, short version) {
    Api<Request<R>, R> api = Api.forRequest(request);
    return api.responseCodec().decode(api.responseCodec().encode((R) response, version), version);
  }

  static <R extends Response> ByteBuffer encodeRequestFrame(Request<R> request) {
    Api<Request<R>, R> api = Api.forRequest(request);
    var writer = new WireWriter();
    api.writeRequest(writer, api.maxVersion(), 0, "client", request);
    return writer.toBuffer();
  }

  static <R extends Response> byte[] encodeResponseFrame(
      Request<R> request, int correlationId, R response) {
    Api<Request<R>, R> api = Api.forRequest(request);
    var writer = new WireWriter();
    api.writeResponse(writer, api.maxVersion(), correlationId, response);
    byte[] frame = new byte[writer.sizeBytes()];
    writer.toBuffer().get(frame);
    return frame;
  }
}
