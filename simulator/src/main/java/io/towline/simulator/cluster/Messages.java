package io.towline.simulator.cluster;

import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.protocol.Api;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.net.InetAddress;

/** Passes messages through their codecs, so that sender and receiver share no buffer. */
final class Messages {
  static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);

  private Messages() {}

  static <R extends Response> Request<R> copyRequest(Request<R> request) {
    Api<Request<R>, R> api = Api.forRequest(request);
    return api.requestCodec()
        .decode(api.requestCodec().encode(request, api.maxVersion()), api.maxVersion());
  }

  @SuppressWarnings("unchecked") // A server answers a request with its response type.
  static <R extends Response> R copyResponse(Request<R> request, Response response) {
    Api<Request<R>, R> api = Api.forRequest(request);
    return api.responseCodec()
        .decode(api.responseCodec().encode((R) response, api.maxVersion()), api.maxVersion());
  }
}
