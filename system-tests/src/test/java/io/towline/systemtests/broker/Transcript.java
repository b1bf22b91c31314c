package io.towline.systemtests.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.systemtests.MessageText;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * One broker's replies to a series of requests, as text without the values that are local to it.
 */
final class Transcript {
  /** Fields whose values depend on the cluster, the clock or the wording of a message. */
  private static final Set<String> LOCAL_FIELDS =
      Set.of(
          "errorMessage",
          "batchIndexErrorMessage",
          "documentation",
          "port",
          "clusterId",
          "logDir",
          "totalBytes",
          "usableBytes",
          "finalizedFeaturesEpoch");

  private final Node broker;
  private final Map<String, String> replies = new LinkedHashMap<>();
  private final Map<Uuid, String> topicNames = new HashMap<>();
  private final MessageText text =
      new MessageText(
          id -> id.equals(Uuid.ZERO) ? "zero" : topicNames.getOrDefault(id, "other"), LOCAL_FIELDS);

  Transcript(Node broker) {
    this.broker = broker;
  }

  Map<String, String> getReplies() {
    return replies;
  }

  /** Makes replies show {@code name} in place of the random {@code id}. */
  void nameTopic(Uuid id, String name) {
    topicNames.put(id, name);
  }

  /** Sends {@code request} in every version from {@code minVersion} that the API has. */
  void recordFrom(int minVersion, String label, Request<?> request) throws IOException {
    Api<?, ?> api = Api.forRequest(request);
    for (int version = Math.max(minVersion, api.minVersion());
        version <= api.maxVersion();
        version++) {
      recordVersion(version, label, request);
    }
  }

  void recordAllVersions(String label, Request<?> request) throws IOException {
    recordFrom(0, label, request);
  }

  void recordLatest(String label, Request<?> request) throws IOException {
    recordVersion(Api.forRequest(request).maxVersion(), label, request);
  }

  void recordVersion(int version, String label, Request<?> request) throws IOException {
    String reply;
    try {
      reply = text.print(send(request, version));
    } catch (EOFException | SocketException _) {
      reply = "connection closed";
    }
    recordValue("%s v%d %s".formatted(Api.forRequest(request).key(), version, label), reply);
  }

  void recordValue(String label, Object value) {
    assertThat(replies.put(label, text.print(value))).as("an earlier entry '%s'", label).isNull();
  }

  /** Sends {@code request} without recording the reply. */
  <R extends Response> R send(Request<R> request, int version) throws IOException {
    try (var connection = new WireConnection(broker)) {
      return connection.send(request, version);
    }
  }
}
