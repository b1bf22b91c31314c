package io.towline.server.demo;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;

/**
 * How the events read back differ from those acknowledged.
 *
 * @param unexpectedCount events that are duplicated, out of order or never acknowledged
 */
record EventTally(int acknowledgedCount, int foundCount, int lostCount, int unexpectedCount) {
  static final EventTally EMPTY = new EventTally(0, 0, 0, 0);

  /** Compares one partition's events. Those in {@code acknowledged} are distinct. */
  static EventTally compareEvents(List<String> acknowledged, List<String> read) {
    var indexes = new HashMap<String, Integer>();
    acknowledged.forEach(event -> indexes.put(event, indexes.size()));
    var found = new BitSet();
    int unexpectedCount = 0;
    for (String event : read) {
      int index = indexes.getOrDefault(event, -1);
      if (index < found.length()) {
        unexpectedCount++;
      }
      if (index >= 0) {
        found.set(index);
      }
    }
    return new EventTally(
        acknowledged.size(),
        found.cardinality(),
        acknowledged.size() - found.cardinality(),
        unexpectedCount);
  }

  EventTally add(EventTally other) {
    return new EventTally(
        acknowledgedCount + other.acknowledgedCount,
        foundCount + other.foundCount,
        lostCount + other.lostCount,
        unexpectedCount + other.unexpectedCount);
  }

  boolean isSuccess() {
    return acknowledgedCount > 0 && lostCount == 0 && unexpectedCount == 0;
  }
}
