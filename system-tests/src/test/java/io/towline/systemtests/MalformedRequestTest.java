package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.common.ApiVersionsRequestBuilder;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MalformedRequestTest {
  /** Each frame has a size prefix, then API key, version, correlation id and client id. */
  private static final Map<String, String> INVALID_FRAMES =
      Map.of(
          "negative size", "ffffffff",
          "oversized frame", "7fffffff",
          "empty frame", "00000000",
          "truncated header", "00000003 003c 00",
          "unknown API", "0000000a 7000 0000 00000001 ffff",
          "unknown version", "0000000c 003c 0063 00000001 ffff 00 00",
          "missing body", "0000000b 003c 0001 00000001 ffff 00",
          "array longer than the frame", "00000010 0013 0007 00000001 ffff 00 ffffffff07");

  @Test
  void closesOnlyTheConnectionThatSentInvalidFrame(@TempDir Path directory) throws IOException {
    try (var cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      for (Node node : cluster.getNodes()) {
        try (var healthy = new WireConnection(node)) {
          for (var frame : INVALID_FRAMES.entrySet()) {
            try (var connection = new WireConnection(node)) {
              connection.writeBytes(parseHex(frame.getValue()));
              assertThat(connection.waitForClose()).as("%s to %s", frame.getKey(), node).isTrue();
            }
            assertThat(healthy.send(new ApiVersionsRequestBuilder().build(), 0).apiKeys())
                .isNotEmpty();
          }
          assertAnswersUnknownApiVersionsVersion(healthy);
        }
      }
      cluster.waitUntilServing();
    }
  }

  /** ApiVersions alone answers an unknown version, so that a newer client can negotiate. */
  private static void assertAnswersUnknownApiVersionsVersion(WireConnection connection)
      throws IOException {
    connection.writeFrame(ByteBuffer.wrap(parseHex("0012 0063 00000007 ffff 00")));
    assertThat(connection.readFrame())
        .isEqualTo(ByteBuffer.wrap(parseHex("00000007 0023 00000001 0012 0000 0005")));
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }
}
