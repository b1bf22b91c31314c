package io.towline.simulator.search;

import io.towline.protocol.Request;
import io.towline.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * A request between two voters, with its response once there is one.
 *
 * @param requestHash identifies the client, the server and the request
 * @param hash also identifies the response
 */
record Message(
    int clientId,
    int serverId,
    Request<?> request,
    long requestHash,
    @Nullable Response response,
    long hash) {
  static Message create(int clientId, int serverId, Request<?> request) {
    long hash =
        Fingerprint.combine(
            Fingerprint.combine(Fingerprint.compute(request, 0), clientId), serverId);
    return new Message(clientId, serverId, request, hash, null, hash);
  }

  /** A record compares its arrays by identity, so {@code equals} alone does not suffice. */
  boolean hasRequest(Request<?> other) {
    return request.equals(other)
        || Fingerprint.compute(request, 0) == Fingerprint.compute(other, 0);
  }

  Message withoutResponse() {
    return new Message(clientId, serverId, request, requestHash, null, requestHash);
  }

  Message withResponse(Response answer) {
    long combined = Fingerprint.combine(requestHash, Fingerprint.compute(answer, 0));
    return new Message(clientId, serverId, request, requestHash, answer, combined);
  }
}
