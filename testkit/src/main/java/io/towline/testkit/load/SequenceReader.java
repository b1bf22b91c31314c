package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.DescribeClientQuotasRequest;
import io.towline.protocol.message.admin.DescribeClientQuotasResponse;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.SequenceView;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Polls one broker for the entries of {@link SequenceWriter} that it has applied. */
final class SequenceReader implements Client {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final DescribeClientQuotasRequest REQUEST =
      new DescribeClientQuotasRequest(List.of(), false);

  private final HistoryWriter history;
  private final int brokerId;
  private final NodeChannel channel;

  SequenceReader(int brokerId, Target target, HistoryWriter history) {
    this.history = history;
    this.brokerId = brokerId;
    channel = target.createChannel(brokerId, Target.REQUEST_TIMEOUT);
  }

  @Override
  public void runStep() {
    readView(false).ifPresent(history::append);
    Waits.sleep(INTERVAL);
  }

  @Override
  public void close() {
    channel.close();
  }

  /** Records the broker's final view once it has applied the entry with {@code lastIndex}. */
  void recordFinalView(int lastIndex) {
    history.append(
        Waits.retryUntilSuccess(
            "broker " + brokerId + " to apply entry " + lastIndex,
            () -> readView(true).filter(view -> view.endIndex() > lastIndex).orElseThrow()));
  }

  private Optional<SequenceView> readView(boolean isFinal) {
    return channel
        .send(REQUEST, 1)
        .filter(response -> response.errorCode() == ErrorCode.NONE.code())
        .map(DescribeClientQuotasResponse::entries)
        .map(entries -> {
          var indexes = new BitSet();
          entries.forEach(
              entry -> indexes.set(Integer.parseInt(entry.entity().getFirst().entityName())));
          int endIndex = indexes.length();
          indexes.flip(0, endIndex);
          Set<Integer> missing = indexes.stream().boxed().collect(Collectors.toSet());
          return new SequenceView(brokerId, endIndex, missing, isFinal, history.getTimeMicros());
        });
  }
}
