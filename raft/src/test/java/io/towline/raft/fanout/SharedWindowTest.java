package io.towline.raft.fanout;

import static io.towline.raft.TestBatches.buildBatch;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.raft.core.model.LogTail;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SharedWindowTest {
  private final SharedWindow window = new SharedWindow(FanOutResources::allocateOffHeap);
  private LogTail tail = LogTail.EMPTY;
  private long endOffset;

  @AfterEach
  void clearWindow() {
    window.clear();
  }

  @Test
  void returnsSameBytesAsTailAcrossManyBuffers() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3000; round++) {
      appendBatch(round == 1500 ? 9 << 20 : random.nextInt(1, 20_000));
      requireNonNull(window.read(tail, endOffset - 1, endOffset, 0)).owner().release();
      // Nothing before the oversized batch stays in the window.
      long fromOffset =
          round % 1500 == 0
              ? endOffset - 1
              : Math.max(round / 1500 * 1501L, endOffset - random.nextInt(1, 50));
      long toOffset = random.nextLong(fromOffset, endOffset) + 1;
      int maxBytes = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(100_000);
      BatchBuffer.Slice slice = requireNonNull(window.read(tail, fromOffset, toOffset, maxBytes));
      assertThat(slice.batches()).isEqualTo(tail.read(fromOffset, toOffset, maxBytes));
      slice.owner().release();
    }
  }

  @Test // KAFKA-18723
  void sliceOutlivesItsBufferUntilReleased() {
    appendBatch(100);
    BatchBuffer.Slice slice = requireNonNull(window.read(tail, 0, 1, 1));
    for (int index = 0; index < 20; index++) {
      appendBatch(1 << 20);
    }
    for (long offset = 1; offset < endOffset; offset++) {
      requireNonNull(window.read(tail, offset, endOffset, 1)).owner().release();
    }
    assertThat(window.read(tail, 0, endOffset, 1)).isNull();
    assertThat(slice.batches()).isEqualTo(tail.read(0, 1, 1));
    assertThat(slice.owner().release()).as("the slice held the last reference").isTrue();
  }

  private void appendBatch(int valueBytes) {
    tail = tail.append(endOffset, endOffset + 1, buildBatch(endOffset, 1, "x".repeat(valueBytes)));
    endOffset++;
  }
}
