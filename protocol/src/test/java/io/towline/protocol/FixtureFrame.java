package io.towline.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * One captured frame.
 *
 * @param bytes the header and body, without the size prefix
 * @param description the fixture's JSON object for these bytes
 */
record FixtureFrame(String source, boolean isRequest, byte[] bytes, JsonNode description) {
  static List<Path> listFiles() throws IOException {
    try (Stream<Path> paths =
        Files.walk(Path.of(System.getProperty("towline.root"), "fixtures", "frames"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Returns the frames of {@code file}, each followed by the frame that it embeds, if any. */
  static List<FixtureFrame> readFile(Path file) throws IOException {
    var mapper = new ObjectMapper();
    var frames = new ArrayList<FixtureFrame>();
    for (String line : Files.readAllLines(file)) {
      JsonNode json = mapper.readTree(line);
      String source = json.get("api").asText() + " sequence=" + json.get("sequence");
      boolean isRequest = json.get("direction").asText().equals("request");
      byte[] bytes = HexFormat.of().parseHex(json.get("hex").asText().substring(2 * Integer.BYTES));
      frames.add(new FixtureFrame(source, isRequest, bytes, json));
      if (json.has("embedded")) {
        byte[] payload =
            json.get("body").get(isRequest ? "requestData" : "responseData").binaryValue();
        frames.add(
            new FixtureFrame(source + " embedded", isRequest, payload, json.get("embedded")));
      }
    }
    return frames;
  }

  Api<?, ?> getApi() {
    return Api.forKey(ApiKey.findById(description.get("api_key").asInt()));
  }

  short getApiVersion() {
    return description.get("api_version").shortValue();
  }

  /** Differs from the API version when an ApiVersions request has an unsupported version. */
  short getBodyVersion() {
    return (short) description.path("body_version").asInt(getApiVersion());
  }
}
