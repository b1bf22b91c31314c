package io.towline.bench.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PagedFileTest {
  @Test
  void writesAndTruncationsLeaveAFileWithSharedPagesUnchanged() throws IOException {
    var random = new Random(1);
    var original = new byte[3 * PagedFile.PAGE_BYTES];
    random.nextBytes(original);
    var pool = new PagePool();
    var unchanged = new PagedFile(pool);
    var changed = new PagedFile(pool);
    unchanged.write(ByteBuffer.wrap(original), 0);
    changed.write(ByteBuffer.wrap(original), 0);

    byte[] expected = original.clone();
    for (int step = 0; step < 100; step++) {
      int position = random.nextInt(original.length);
      if (step % 4 == 3) {
        changed.truncate(position);
        expected = Arrays.copyOf(expected, Math.min(expected.length, position));
      } else {
        var bytes = new byte[random.nextInt(1, 2 * PagedFile.PAGE_BYTES)];
        random.nextBytes(bytes);
        changed.write(ByteBuffer.wrap(bytes), position);
        expected = Arrays.copyOf(expected, Math.max(expected.length, position + bytes.length));
        System.arraycopy(bytes, 0, expected, position, bytes.length);
      }
      assertThat(changed.read(0, (int) changed.getSize()).array()).isEqualTo(expected);
    }
    assertThat(unchanged.read(0, original.length).array()).isEqualTo(original);
  }
}
