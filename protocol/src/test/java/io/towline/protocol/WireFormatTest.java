package io.towline.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.message.client.MetadataRequestCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WireFormatTest {
  @ParameterizedTest
  @ValueSource(
      longs = {
        0,
        -1,
        63,
        64,
        -65,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
      })
  void roundTripsVarintsInTheMeasuredSize(long value) {
    var writer = new WireWriter(0);
    writer.writeVarlong(value);
    assertThat(writer.sizeBytes()).isEqualTo(WireWriter.measureVarlong(value));
    writer.writeVarint((int) value);
    var reader = new WireReader(writer.toBuffer().asReadOnlyBuffer());
    assertThat(reader.readVarlong()).isEqualTo(value);
    assertThat(reader.readVarint()).isEqualTo((int) value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff07", "8180808004", "ffffffff0f", "ffffffffff01", "00", "0301"})
  void refusesLengthsThatTheInputCannotSatisfy(String hex) {
    List<Consumer<WireReader>> reads =
        List.of(
            reader -> reader.readString(true),
            reader -> reader.readBytes(true),
            reader -> reader.readRecords(true),
            reader -> reader.readInts(true),
            reader -> reader.readLongs(true),
            reader -> MetadataRequestCodec.INSTANCE.read(reader, (short) 12));
    for (Consumer<WireReader> read : reads) {
      var reader = new WireReader(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
      assertThatThrownBy(() -> read.accept(reader)).isInstanceOf(MalformedInputException.class);
    }
  }

  @Test
  void refusesAStringThatCouldNotBeWrittenAgain() {
    var bytes = new byte[Short.MAX_VALUE / 3 + 1];
    Arrays.fill(bytes, (byte) 0xff);
    var frame =
        ByteBuffer.allocate(Short.BYTES + bytes.length)
            .putShort((short) bytes.length)
            .put(bytes)
            .flip();
    assertThatThrownBy(() -> new WireReader(frame).readString(false))
        .isInstanceOf(MalformedInputException.class);
  }

  @Test
  void countsAnIntArrayTowardTheElementLimit() {
    var frame = ByteBuffer.allocate(4 * Integer.BYTES).putInt(0, 3);
    assertThat(new WireReader(frame).limitElementCount(3).readInts(false)).hasSize(3);
    assertThatThrownBy(() -> new WireReader(frame).limitElementCount(2).readInts(false))
        .isInstanceOf(MalformedInputException.class);
  }

  @Test
  void refusesUnsupportedVersion() {
    assertThatThrownBy(
            () -> MetadataRequestCodec.INSTANCE.decode(ByteBuffer.allocate(64), (short) 99))
        .isInstanceOf(MalformedInputException.class)
        .hasMessageContaining("version=99");
  }

  @Test
  void keepsFileRecordsByReference(@TempDir Path directory) throws IOException {
    try (var channel =
        FileChannel.open(Files.write(directory.resolve("log"), new byte[] {1, 2, 3, 4}))) {
      var region = new Records.File(channel, 1, 2);
      var writer = new WireWriter();
      writer.writeRecords(region, true);
      writer.writeByte(9);
      assertThat(writer.toSegments()).hasSize(3).element(1).isSameAs(region);
      assertThat(writer.sizeBytes()).isEqualTo(4);
      assertThat(writer.toBuffer()).isEqualTo(ByteBuffer.wrap(new byte[] {3, 2, 3, 9}));
    }
  }
}
