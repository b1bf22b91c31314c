package io.towline.server.inspect;

import io.towline.node.admin.StatusValues;
import io.towline.protocol.extension.StatusKeys;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.ToolClient;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks the voters for their kind, which no registration tells below metadata.version 3.7. */
final class VoterKinds {
  private VoterKinds() {}

  /** Leaves out a voter that does not answer within {@code timeoutMs}. */
  static Map<Integer, String> readKinds(
      ToolClient client, QuorumClient.Description description, long timeoutMs) {
    var answers = new HashMap<Integer, CompletableFuture<Optional<String>>>();
    for (var voter : description.partition().currentVoters()) {
      answers.put(
          voter.replicaId(),
          CompletableFuture.completedFuture(voter.replicaId())
              .thenCompose(id -> readKind(client, description.getAddress(id), id))
              .thenApply(Optional::of)
              .orTimeout(timeoutMs, TimeUnit.MILLISECONDS)
              .exceptionally(_ -> Optional.empty()));
    }
    var kinds = new HashMap<Integer, String>();
    answers.forEach((id, answer) -> answer.join().ifPresent(kind -> kinds.put(id, kind)));
    return kinds;
  }

  /** Only Towline has a status value. */
  private static CompletableFuture<String> readKind(
      ToolClient client, InetSocketAddress address, int voterId) {
    return client
        .sendAsync(address, StatusValues.buildRequest(voterId, StatusKeys.HANDOVER))
        .thenApply(response -> StatusValues.readValue(response).isPresent() ? "towline" : "stock");
  }
}
