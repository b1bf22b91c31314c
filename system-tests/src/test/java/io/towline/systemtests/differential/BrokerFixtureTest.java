package io.towline.systemtests.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.towline.protocol.Api;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import io.towline.protocol.message.common.SaslAuthenticateResponse;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends captured requests to a Towline controller and expects stock's bytes. Only the cluster id,
 * the topic id, the broker epochs and the text of an error message are substituted.
 */
@Tag("smoke")
class BrokerFixtureTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final String RECORDED_CLUSTER_ID = "ZvHLKeSRQQ2mvFDPRdQmSw";
  private static final String PLAIN_LOGIN =
      "org.apache.kafka.common.security.plain.PlainLoginModule required"
          + " username=node password=test-password user_node=test-password;";

  /** Recorded values and their counterparts in this run, in hexadecimal. */
  private final Map<String, String> substitutions = new LinkedHashMap<>();

  @Test
  void answersSaslAndBrokerRequestsWithTheRecordedBytes(@TempDir Path directory)
      throws IOException {
    try (var cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .setProperty("listener.security.protocol.map", "CONTROLLER:SASL_PLAINTEXT")
            .setProperty("sasl.enabled.mechanisms", "PLAIN")
            .setProperty("sasl.mechanism.controller.protocol", "PLAIN")
            .setProperty("listener.name.controller.plain.sasl.jaas.config", PLAIN_LOGIN)
            .setProperty("broker.session.timeout.ms", "600000")
            // No process listens at the recorded brokers' addresses.
            .setProperty("towline.controller.fast.fencing.enable", "false")
            .format()) {
      Node controller = cluster.getControllers().getFirst();
      controller.start();
      cluster.waitUntil(
          "activation", () -> controller.readLog().contains("Becoming the active controller"));
      substitutions.put(formatText(RECORDED_CLUSTER_ID), formatText(cluster.getClusterId()));
      for (List<JsonNode> frames : readConnections()) {
        try (var connection =
            Waits.retryUntilSuccess("a connection", () -> new WireConnection(controller))) {
          for (int index = 0; index < frames.size(); index += 2) {
            replayExchange(connection, frames.get(index), frames.get(index + 1));
          }
        }
      }
      assertThat(substitutions).as("the cluster, one topic and four brokers").hasSize(6);
    }
  }

  private void replayExchange(WireConnection connection, JsonNode request, JsonNode response)
      throws IOException {
    connection.writeBytes(HEX.parseHex(substitute(request)));
    ByteBuffer frame = connection.readFrame();
    String expected = substitute(response).substring(2 * Integer.BYTES);
    JsonNode body = response.get("body");
    switch (decode(request, frame.duplicate())) {
      case CreateTopicsResponse created -> {
        // The reply lists the topic's configs, whose defaults differ on purpose.
        Uuid recordedId = Uuid.parse(body.at("/topics/0/topicId").asText());
        substitutions.put(formatId(recordedId), formatId(created.topics().getFirst().topicId()));
        return;
      }
      case BrokerRegistrationResponse registered when body.get("errorCode").asInt() == 0 -> {
        String brokerId = HEX.toHexDigits(request.at("/body/brokerId").asInt());
        String recordedEpoch = HEX.toHexDigits(body.get("brokerEpoch").asLong());
        String epoch = HEX.toHexDigits(registered.brokerEpoch());
        // Every request has a broker's epoch directly after its id.
        substitutions.put(brokerId + recordedEpoch, brokerId + epoch);
        expected = expected.replace(recordedEpoch, epoch);
      }
      case SaslAuthenticateResponse refused when refused.errorCode() != 0 ->
          expected =
              expected.replace(
                  formatText(body.get("errorMessage").asText()),
                  formatText(refused.errorMessage()));
      default -> {}
    }
    byte[] actual = new byte[frame.remaining()];
    frame.get(actual);
    assertThat(HEX.formatHex(actual)).as(request.get("phase").asText()).isEqualTo(expected);
  }

  private String substitute(JsonNode frame) {
    String hex = frame.get("hex").asText();
    for (Map.Entry<String, String> substitution : substitutions.entrySet()) {
      hex = hex.replace(substitution.getKey(), substitution.getValue());
    }
    return hex;
  }

  private static Object decode(JsonNode request, ByteBuffer response) {
    Api<?, ?> api = Api.findById(request.get("api_key").shortValue());
    short version = request.get("api_version").shortValue();
    var reader = new WireReader(response);
    api.readResponseHeader(reader, version);
    return api.responseCodec().read(reader, version);
  }

  /** Encodes a compact string of fewer than 127 ASCII characters. */
  private static String formatText(String text) {
    return HEX.toHexDigits((byte) (text.length() + 1)) + HEX.formatHex(text.getBytes(UTF_8));
  }

  private static String formatId(Uuid id) {
    return HEX.formatHex(Base64.getUrlDecoder().decode(id.toString()));
  }

  /** Returns the frames of each connection, in which requests and responses alternate. */
  private static Collection<List<JsonNode>> readConnections() throws IOException {
    Path file =
        Distribution.getRepositoryRoot().resolve("fixtures/frames/4.4.0/broker-probes.jsonl");
    var connections = new TreeMap<Integer, List<JsonNode>>();
    var mapper = new ObjectMapper();
    for (String line : Files.readAllLines(file)) {
      JsonNode frame = mapper.readTree(line);
      connections
          .computeIfAbsent(frame.get("connection").asInt(), _ -> new ArrayList<>())
          .add(frame);
    }
    return connections.values();
  }
}
