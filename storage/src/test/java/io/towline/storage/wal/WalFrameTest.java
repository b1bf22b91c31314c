package io.towline.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.WireWriter;
import io.towline.storage.disk.DiskFile;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalFrameTest {
  private static final long EXPECTED_TAG = 0x1122_3344_5566_7700L;

  /** At position 497, the last byte of the tag is the first of the next sector. */
  @ParameterizedTest
  @CsvSource({"100, true, true", "100, false, true", "497, true, true", "497, false, false"})
  void takesTagThatATornWriteCanProduceForProofOnlyInAnIntactFrame(
      int position, boolean isIntact, boolean isProof, @TempDir Path directory) throws IOException {
    var writer = new WireWriter();
    WalFrame.beginFrame(writer);
    ByteBuffer frame = WalFrame.endFrame(writer, EXPECTED_TAG + 1);
    if (!isIntact) {
      frame.put(WalFrame.HEADER_BYTES - 1, (byte) 0x7f);
    }

    try (DiskFile file = LocalDisk.INSTANCE.openForWrite(directory.resolve("0.wal"))) {
      file.write(frame, position);

      assertThat(WalFrame.hasLaterFrame(file, 10, EXPECTED_TAG)).isEqualTo(isProof);
    }
  }
}
