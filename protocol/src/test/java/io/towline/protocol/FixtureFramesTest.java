package io.towline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FixtureFramesTest {
  @ParameterizedTest
  @MethodSource("io.towline.protocol.FixtureFrame#listFiles")
  void reencodesEveryFrameToItsOriginalBytes(Path file) throws IOException {
    List<FixtureFrame> frames = FixtureFrame.readFile(file);
    assertThat(frames).isNotEmpty();
    for (FixtureFrame frame : frames) {
      assertThat(reencodeFrame(frame)).as(frame.source()).isEqualTo(ByteBuffer.wrap(frame.bytes()));
    }
  }

  private static ByteBuffer reencodeFrame(FixtureFrame frame) {
    Api<?, ?> api = frame.getApi();
    short version = frame.getApiVersion();
    var reader = new WireReader(ByteBuffer.wrap(frame.bytes()));
    var writer = new WireWriter();
    if (frame.isRequest()) {
      RequestHeaderCodec.INSTANCE.write(
          writer, RequestHeader.read(reader), api.getRequestHeaderVersion(version));
    } else {
      api.writeResponseHeader(
          writer, version, api.readResponseHeader(reader, version).correlationId());
    }
    Codec<?> codec = frame.isRequest() ? api.requestCodec() : api.responseCodec();
    codec.writeObject(writer, codec.read(reader, frame.getBodyVersion()), frame.getBodyVersion());
    return writer.toBuffer();
  }
}
