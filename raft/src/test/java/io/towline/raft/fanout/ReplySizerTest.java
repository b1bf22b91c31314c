package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplySizerTest {
  private static final int REQUEST_TIMEOUT_MS = 2000;
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  /** The observers take turns on one link, and each requests its next reply at once. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "300, 100", "300, 1000", "1000, 1000"})
  void noReplyOutlastsTheRequestTimeout(int observerCount, int megabitsPerSecond) {
    ReplySizer[] sizers =
        Stream.generate(ReplySizer::new).limit(observerCount).toArray(ReplySizer[]::new);
    var requestTimesUs = new long[observerCount];
    long nowUs = 0;
    for (int count = 0; count < 50 * observerCount; count++) {
      int index = count % observerCount;
      int limitBytes = sizers[index].updateLimitBytes(requestTimesUs[index] / 1000, nowUs / 1000);
      int sizeBytes = Math.min(limitBytes, MAX_REQUEST_BYTES);
      sizers[index].recordReply(sizeBytes);
      nowUs += (long) sizeBytes * Byte.SIZE / megabitsPerSecond;

      assertThat((nowUs - requestTimesUs[index]) / 1000).isLessThan(REQUEST_TIMEOUT_MS);
      requestTimesUs[index] = nowUs;
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "200"})
  void fourthReplyHasTheRequestedSizeOnAFastLink(long roundTripMs) {
    var sizer = new ReplySizer();
    for (int count = 0; count < 4; count++) {
      sizer.recordReply(sizer.updateLimitBytes(count * roundTripMs, count * roundTripMs));
    }

    assertThat(sizer.getLimitBytes()).isGreaterThanOrEqualTo(MAX_REQUEST_BYTES);
  }
}
