package io.towline.storage.stock;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class StockProducersTest {
  /** A stock follower writes it if one Fetch has the marker and a later transaction. */
  @Test
  void acceptsAnAbortedRangeWhoseStableOffsetFollowsALaterBatch() {
    assertThat(StockProducers.encode(createEmptySnapshot(), createIndexEntry(2, 3, 6))).isPresent();
  }

  @Test
  void refusesAnAbortedRangeThatStartsAfterItsMarker() {
    assertThat(StockProducers.encode(createEmptySnapshot(), createIndexEntry(4, 3, 4))).isEmpty();
  }

  private static byte[] createEmptySnapshot() {
    var checksum = new CRC32C();
    checksum.update(new byte[Integer.BYTES]);
    return ByteBuffer.allocate(10).putShort((short) 1).putInt((int) checksum.getValue()).array();
  }

  private static byte[] createIndexEntry(long firstOffset, long markerOffset, long stableOffset) {
    return ByteBuffer.allocate(34)
        .putShort((short) 0)
        .putLong(1)
        .putLong(firstOffset)
        .putLong(markerOffset)
        .putLong(stableOffset)
        .array();
  }
}
