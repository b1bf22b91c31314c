package io.towline.storage.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.storage.EpochCache;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Stock's {@code leader-epoch-checkpoint}, whose entries have the form {@code EPOCH START_OFFSET}.
 */
public final class LeaderEpochFile {
  static final String NAME = "leader-epoch-checkpoint";

  private static final Pattern ENTRY = Pattern.compile("(\\d{1,9}) (\\d{1,18})");

  private LeaderEpochFile() {}

  public static byte[] encodeEpochs(EpochCache epochs) {
    var text = new StringBuilder("0\n").append(epochs.entries().size()).append('\n');
    epochs
        .entries()
        .forEach(entry ->
            text.append(entry.epoch()).append(' ').append(entry.startOffset()).append('\n'));
    return text.toString().getBytes(UTF_8);
  }

  /** Returns no epochs if {@code content} is malformed. */
  public static EpochCache parseEpochs(byte[] content) {
    List<MatchResult> entries = CheckpointText.parseEntries(content, ENTRY).orElse(List.of());
    EpochCache epochs = EpochCache.EMPTY;
    for (MatchResult entry : entries) {
      if (Integer.parseInt(entry.group(1)) <= epochs.getLastEpoch()) {
        return EpochCache.EMPTY;
      }
      epochs = epochs.assign(Integer.parseInt(entry.group(1)), Long.parseLong(entry.group(2)));
    }
    return epochs.entries().size() == entries.size() ? epochs : EpochCache.EMPTY;
  }
}
