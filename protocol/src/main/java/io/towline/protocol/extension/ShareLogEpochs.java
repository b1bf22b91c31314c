package io.towline.protocol.extension;

import io.towline.protocol.message.share.StateBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The latest leader epochs of the records below {@code endOffset}, which identify the log that a
 * share partition's state refers to. See journal/decisions/coordinators/share-log-epochs.md.
 *
 * <p>A write and a stored update carry them as batches with negative offsets, which every share
 * coordinator discards when it merges an update. A summary carries them as its error message.
 *
 * @param starts ascending, and empty if the epochs are unknown
 */
public record ShareLogEpochs(List<EpochStart> starts, long endOffset) {
  public static final ShareLogEpochs UNKNOWN = new ShareLogEpochs(List.of(), 0);
  public static final int MAX_EPOCH_COUNT = 4;

  /** The leader epoch of a ReadShareGroupStateSummary request that asks for the epochs. */
  public static final int QUERY_EPOCH = -2;

  /** The last offset of the batch for {@code endOffset}. Those of the epochs are below it. */
  private static final long END_MARKER_OFFSET = -2;

  private static final String MESSAGE_PREFIX = "towline-log-epochs ";

  public record EpochStart(int epoch, long startOffset) {}

  public static ShareLogEpochs decodeBatches(List<StateBatch> batches) {
    var starts = new ArrayList<EpochStart>();
    for (StateBatch batch : batches) {
      long offset = batch.lastOffset() - batch.firstOffset();
      if (batch.lastOffset() == END_MARKER_OFFSET && !starts.isEmpty()) {
        return new ShareLogEpochs(List.copyOf(starts), offset);
      }
      if (batch.lastOffset() >= END_MARKER_OFFSET || starts.size() == MAX_EPOCH_COUNT) {
        break;
      }
      starts.add(new EpochStart((int) (END_MARKER_OFFSET - 1 - batch.lastOffset()), offset));
    }
    return UNKNOWN;
  }

  /** Returns {@code batches} without those that encode epochs. */
  public static List<StateBatch> removeFrom(List<StateBatch> batches) {
    return batches.stream().filter(batch -> batch.lastOffset() > END_MARKER_OFFSET).toList();
  }

  public static ShareLogEpochs decodeMessage(@Nullable String message) {
    if (message == null
        || !message.matches(MESSAGE_PREFIX + "([0-9]{1,9}:[0-9]{1,18} )+[0-9]{1,18}")) {
      return UNKNOWN;
    }
    List<String> words = List.of(message.substring(MESSAGE_PREFIX.length()).split(" "));
    return new ShareLogEpochs(
        words.subList(0, words.size() - 1).stream()
            .map(word -> word.split(":"))
            .map(pair -> new EpochStart(Integer.parseInt(pair[0]), Long.parseLong(pair[1])))
            .toList(),
        Long.parseLong(words.getLast()));
  }

  public boolean isKnown() {
    return !starts.isEmpty();
  }

  /** Returns whether the epochs identify all records below {@code offset}. */
  public boolean coversOffsetsBelow(long offset) {
    return isKnown() && offset <= endOffset;
  }

  /** Returns the batches that encode the epochs, followed by {@code batches}. */
  public List<StateBatch> prependTo(List<StateBatch> batches) {
    if (!isKnown()) {
      return batches;
    }
    var result = new ArrayList<StateBatch>();
    starts.forEach(
        start -> result.add(createBatch(END_MARKER_OFFSET - 1 - start.epoch, start.startOffset)));
    result.add(createBatch(END_MARKER_OFFSET, endOffset));
    result.addAll(batches);
    return result;
  }

  public @Nullable String encodeMessage() {
    return isKnown()
        ? starts.stream()
            .map(start -> start.epoch + ":" + start.startOffset)
            .collect(Collectors.joining(" ", MESSAGE_PREFIX, " " + endOffset))
        : null;
  }

  private static StateBatch createBatch(long lastOffset, long value) {
    return new StateBatch(lastOffset - value, lastOffset, StateBatch.AVAILABLE, (short) 0);
  }
}
