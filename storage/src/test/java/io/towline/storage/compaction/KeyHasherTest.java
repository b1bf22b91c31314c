package io.towline.storage.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHasherTest {
  /**
   * The expected values are OpenSSL's, for a secret and a message of the bytes 0, 1, 2 and so on.
   */
  @ParameterizedTest
  @CsvSource({
    "0, a3817f04ba25a8e66df67214c7550293",
    "1, da87c1d86b99af44347659119b22fc45",
    "7, a1f1ebbed8dbc153c0b84aa61ff08239",
    "8, 3b62a9ba6258f5610f83e264f31497b4",
    "15, 5493e99933b0a8117e08ec0f97cfc3d9",
    "16, 6ee2a4ca67b054bbfd3315bf85230577",
    "300, ce005a406d14b36d5386b5f7a7e1b311"
  })
  void computesSipHash(int sizeBytes, String expected) {
    var key = ByteBuffer.allocate(1 + sizeBytes).position(1);
    for (int index = 0; index < sizeBytes; index++) {
      key.put(1 + index, (byte) index);
    }
    var hasher = new KeyHasher(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);
    hasher.hashKey(key);

    assertThat(
            "%016x%016x"
                .formatted(Long.reverseBytes(hasher.getLow()), Long.reverseBytes(hasher.getHigh())))
        .isEqualTo(expected);
  }
}
