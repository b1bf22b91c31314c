package io.towline.raft.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.util.AttributeMap;
import io.netty.util.DefaultAttributeMap;
import io.towline.network.Connection;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendBudgetTest {
  /** A connection whose TCP state the test sets. */
  private static final class FakeConnection implements Connection {
    long unacknowledgedBytes = 100_000;

    @Override
    public long getUnacknowledgedBytes() {
      return unacknowledgedBytes;
    }

    @Override
    public AttributeMap attributes() {
      return new DefaultAttributeMap();
    }

    @Override
    public long getRoundTripMicros() {
      return 0;
    }

    @Override
    public long getOpenTimeMs() {
      return 0;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void addCloseListener(Runnable listener) {}

    @Override
    public void moveTo(EventLoop eventLoop) {}

    @Override
    public void setNextRequestListener(Runnable listener) {}

    @Override
    public void throttle(int durationMs) {}

    @Override
    public void close() {}
  }

  private final FakeConnection connection = new FakeConnection();
  private final ObserverSession session = new ObserverSession(connection, 0);
  private final SendBudget budget = new SendBudget(100_000, 1000);

  @Test
  void bytesCountUntilTcpHasDeliveredThem() {
    budget.addTransfer(session, 100_000, 0);
    assertThat(budget.hasCapacity(10)).isFalse();
    connection.unacknowledgedBytes = 1448;
    assertThat(budget.hasCapacity(10)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 1000", "500, 1000", "4000, 250"})
  void minReplyIntervalOnlyLowersTheReplyRate(int intervalMicros, int expectedReplyCount) {
    budget.setMinReplyInterval(intervalMicros);
    int replyCount = 0;
    for (long nowMs = 0; nowMs < 2000; nowMs++) {
      while (budget.hasCapacity(nowMs)) {
        budget.addTransfer(session, 100, nowMs);
        replyCount += nowMs >= 1000 ? 1 : 0;
      }
    }
    assertThat(replyCount).isEqualTo(expectedReplyCount);
  }

  @Test
  void replyCountsBeforeItHasReachedTheSocket() {
    connection.unacknowledgedBytes = 0;
    session.isReplyQueued = true;
    budget.addTransfer(session, 100_000, 0);
    assertThat(budget.hasCapacity(10)).isFalse();
    session.isReplyQueued = false;
    assertThat(budget.hasCapacity(10)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"100, 3", "6000, 6", "30000, 10"})
  void limitFollowsRoundTrip(long roundTripMicros, int expectedReplyCount) {
    session.minRoundTripMicros = roundTripMicros;
    sendSmallReplies(0);
    int replyCount = 0;
    for (; budget.hasCapacity(1000); replyCount++) {
      budget.addTransfer(session, 10_000, 1000);
    }
    assertThat(replyCount).isEqualTo(expectedReplyCount);
  }

  @Test
  void nextRequestProvesDelivery() {
    budget.addTransfer(session, 100_000, 0);
    session.requestCount.incrementAndGet();
    assertThat(budget.hasCapacity(10)).isTrue();
  }

  @Test
  void unreachableObserverHoldsBudgetOnlyUntilTimeout() {
    budget.addTransfer(session, 100_000, 0);
    assertThat(budget.hasCapacity(199)).isFalse();
    assertThat(budget.hasCapacity(200)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"20, 30000, true", "19, 30000, false", "20, 29999, false"})
  void lostReplyStopsCountingWhenLaterOneOfSimilarSizeIsDelivered(
      long laterSentMs, int laterSizeBytes, boolean expectedCapacity) {
    var laterSession = new ObserverSession(connection, 0);
    budget.addTransfer(session, 60_000, 0);
    budget.addTransfer(laterSession, laterSizeBytes, laterSentMs);
    laterSession.requestCount.incrementAndGet();
    budget.addTransfer(laterSession, 60_000, 30);
    var _ = budget.hasCapacity(40);
    assertThat(budget.hasCapacity(40 + SendBudget.RETRY_MS)).isEqualTo(expectedCapacity);
  }

  @Test
  void limitRisesWithSendRateAndFallsBackWhenIdle() {
    var fastBudget = new SendBudget(100_000, 1_000_000);
    for (long nowMs = 0; nowMs < 1000; nowMs++) {
      fastBudget.addTransfer(session, 100_000, nowMs);
      session.requestCount.incrementAndGet();
    }
    IntStream.range(0, 5).forEach(_ -> fastBudget.addTransfer(session, 100_000, 1000));
    assertThat(fastBudget.hasCapacity(1001)).isTrue();
    IntStream.range(0, 5).forEach(_ -> fastBudget.addTransfer(session, 100_000, 1001));
    assertThat(fastBudget.hasCapacity(1002)).isFalse();

    fastBudget.addTransfer(session, 200_000, 5000);
    assertThat(fastBudget.hasCapacity(5001)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100000, 8", "200000, 8", "300000, 8", "600000, 4"})
  void rateLimitCountsOneReceiveWindowOfAReplyAndAtLeastAThird(
      int replyBytes, int expectedReplyCount) {
    var fastBudget = new SendBudget(100_000, 1_000_000);
    for (long nowMs = 0; nowMs < 1000; nowMs++) {
      fastBudget.addTransfer(session, 88_000, nowMs);
      session.requestCount.incrementAndGet();
    }
    var _ = fastBudget.hasCapacity(1000);
    int replyCount = 0;
    for (; fastBudget.hasCapacity(1000); replyCount++) {
      fastBudget.addTransfer(session, replyBytes, 1000);
      // Removes delivered replies, so that the next call's mean reply size excludes them.
      var _ = fastBudget.hasCapacity(1000);
    }
    assertThat(replyCount).isEqualTo(expectedReplyCount);
  }

  /** The link carries 100,000 bytes a millisecond, which is 2 replies. */
  @ParameterizedTest
  @CsvSource({"16, 16", "200, 50", "1000, 128"})
  void quarterOfALongRoundMayBeInFlight(int observerCount, int expectedReplyCount) {
    var fastBudget = new SendBudget(100_000, 1_000_000);
    for (long nowMs = 0; nowMs < 2000; nowMs++) {
      fastBudget.addTransfer(session, 50_000, nowMs);
      fastBudget.addTransfer(session, 50_000, nowMs);
      session.requestCount.incrementAndGet();
      var _ = fastBudget.hasCapacity(nowMs);
    }
    int replyCount = 0;
    for (; fastBudget.hasCapacity(2000, observerCount - replyCount); replyCount++) {
      fastBudget.addTransfer(session, 50_000, 2000);
    }
    // The replies of the last millisecond raise the measured rate by up to a half.
    assertThat(replyCount).isBetween(expectedReplyCount, expectedReplyCount * 3 / 2);
  }

  @Test
  void allowsShortRunOfRepliesAndThenSustainedRate() {
    assertThat(sendSmallReplies(10_000)).isEqualTo(51);
    assertThat(sendSmallReplies(10_007)).isEqualTo(7);
  }

  private int sendSmallReplies(long nowMs) {
    int count = 0;
    for (; budget.hasCapacity(nowMs); count++) {
      budget.addTransfer(session, 100, nowMs);
    }
    return count;
  }
}
